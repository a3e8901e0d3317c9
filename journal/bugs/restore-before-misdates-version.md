# `restore --before` trusts a slightly wrong clock

This bug is open.

- **Found by** a model, from reading the code, and reproduced with clocks that are 8 s fast and 20 s slow.
- **Symptom:** the command exits with 0, but undoes a version from before the time, or keeps one from after it. No version is removed.
- **Cause:** a header has only clients' dates. The selection agrees with the dates that `history` shows.
- **Rejected for a fast clock:** asking for the attested age also within 10 s. A user who copies the time from `history` to undo that
  client's writes gives the same input and expects the opposite result. Refusing both would break that documented use.
- **Rejected for a slow clock:** refusing each version whose age is not attested. Ages omit downtime, so after an outage that refuses
  correct versions from the 10 minutes before the time. A fix needs a date from the nodes in each commit.
- **Tests:** `test_restore_before_misdates_fast_client_write` and `test_restore_before_misdates_slow_client_write`, which are expected to fail.
