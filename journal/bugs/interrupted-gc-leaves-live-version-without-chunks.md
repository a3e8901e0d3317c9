# An interrupted retention pass left live versions without chunks

- **Found by:** a model acting as tester.
- **Symptom:** After SIGINT to `gc` and `retention forever`, `history` listed versions as live that no read could return.
- **Cause:** The pass removed a version's chunks before it wrote the expiry.
- **Fix:** The expiry comes first. After an error, the removals in flight finish. The pass for interrupted purges finds the other chunks; a node now also runs it one hour after its start, and after a failed retention pass.
- **Cost:** The chunks of an interrupted pass stay charged until that pass or `gc`.
- **Remaining:** Far above the quota, the writer refuses an expiry that frees less than its header takes. Only then the chunks still go first, because retention could otherwise free nothing.
- **Tests:** `test_interrupted_gc_leaves_live_version_without_chunks`. The new schedule of the node has no test.
