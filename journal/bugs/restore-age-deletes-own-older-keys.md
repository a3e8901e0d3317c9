# `restore --before AGE --delete` on a fast client deleted that client's older keys

- **Found by:** a model acting as tester.
- **Cause:** `restore-age-uses-local-clock` shifted the time to the replicas' clock, but the client's own versions keep its dates.
- **Fix:** If the local clock is wrong, a version is newer only if both clocks say so. Where they disagree, an attested age proves it older.
  Without one, the key keeps its state and the command fails.
- **Cost:** A correct client's newer version in that interval is ambiguous too, and needs a time instead of an age.
  `test_restore_age_uses_local_clock` expected its deletion. It now expects that failure, and the deletion with a longer age.
- **Limit:** Another client's fast date that is less than 10 s after the time still counts as newer.
- **Tests:** `test_restore_age_deletes_own_older_keys`, `test_restore_age_deletes_own_keys_after_outage`.
