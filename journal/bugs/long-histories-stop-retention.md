# Retention removed nothing from long histories behind a slow link

- **Found by** a model acting as tester, with 300 keys of 1,000 versions at 20 Mbit/s.
- **Cause:** pages of headers did not count as downloads, so concurrent ones timed out behind each other. One failed read then discarded the whole batch.
- **Fix:** the verified headers of every history and listing postpone timeouts, as values do. That also covers `rm -r --purge`. A pass processes the keys before a failed read, and then fails.
- **Test:** `test_long_histories_stop_retention`.
