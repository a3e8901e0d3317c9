# A restoration read 3m as three minutes

- **Found by:** A model, by reading.
- **Symptom:** `restore --before 3m` was accepted, although a user can mean months.
- **Cause:** Only retention periods refused that unit.
- **Fix:** Both use one parser.
- **Cost:** Scripts must write `3min`.
- **Rejected:** Other durations are timeouts, for which months are implausible, so they keep `m`.
- **Tests:** `restore_undoes_a_put_after_a_delete_and_its_own_restoration`.
