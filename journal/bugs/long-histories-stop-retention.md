# Retention removed nothing from long histories behind a slow link

- **Found by** a model acting as tester, with 300 keys of 1,000 versions at 20 Mbit/s.
- **Cause:** pages of headers did not count as downloads, so concurrent ones timed out behind each other. One failed read then discarded the whole batch.
- **Fix:** the verified headers of every history and listing postpone timeouts, as values do. Retention, `gc` and `rm -r --purge` keep at most 4 MiB of histories in flight, by the size in each listed header. A pass processes the keys before a failed read, and then fails.
- **Failed attempt:** with only the postponed timeouts, `rm -r --purge` on that link still exited with 4 after 72 s.
- **Cost:** fewer long histories are read at once on a fast link too.
- **Tests:** `test_long_histories_stop_retention` and `test_long_histories_stop_recursive_purge`.
