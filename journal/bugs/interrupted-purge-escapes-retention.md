# Nothing collected or listed the chunks of an interrupted purge

- **Found by:** a model acting as tester.
- **Symptom:** They stayed stored and charged after `gc`, and `rm -r --purge --dry-run` selected no key. The fix of `purge-applies-twice` introduced it.
- **Cause:** A purge removes chunks after its write, and retention visits only retained versions.
- **Fix:** `gc`, and a node once per 24 hours of uptime, list the stored chunks and remove those of removed versions. A dry run lists a purged key that still has chunks. A marker before the purge was rejected, because a full quota would refuse it.
- **Cost:** That pass lists every chunk, the keys of each namespace that has chunks, and the history of those with a removed version.
- **Tests:** `test_interrupted_purge_escapes_retention`, `a_dry_run_lists_an_interrupted_purge_and_gc_finishes_it`.
