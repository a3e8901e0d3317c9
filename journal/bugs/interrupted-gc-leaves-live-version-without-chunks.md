# An interrupted retention pass left live versions without chunks

- **Found by:** a model acting as tester.
- **Symptom:** After SIGINT to `gc` and `retention forever`, `history` listed versions as live that no read could return.
- **Cause:** The pass removed a version's chunks before it wrote the expiry.
- **Fix:** The expiry comes first. After an error, the removals in flight finish. Each pass ends by removing the chunks of earlier expiries. A first attempt left those to the daily pass for interrupted purges, and failed the scenario `collect_under_random_faults`.
- **Cost:** A pass over a namespace with a removed version lists all chunks of the lab, and reads the history of its keys with such a version. Not measured.
- **Remaining:** Far above the quota, the writer refuses an expiry that frees less than its header takes. Only then the chunks still go first, because retention could otherwise free nothing.
- **Tests:** `test_interrupted_gc_leaves_live_version_without_chunks`.
  `test_interrupted_gc_above_quota_leaves_unreadable_version` shows the remaining case in 9 of 10 runs, and is expected to fail. A burst of
  concurrent puts takes the lab that far. A fix needs the writer and the replicas to admit such an expiry, which changes the quota rule; it has not been tried.
