# `repair` and `accept-loss` misread the errors of their reads

A model acting as tester found both. Releases 0.3.0 and 0.4.0 have them.

## `repair --force` ignored a denied read

- **Symptom:** with an `admin` key without `read`, it reported 0 unavailable shards and repaired nothing.
- **Cause:** every read error except `Unavailable` counted as an available shard.
- **Fix:** a failed verification counts as an unavailable shard, and any other error fails the command. A key without `read`, or with a namespace scope, gets exit code 8.
- **Failed attempt:** a quorum of votes counted as an available shard. After five erased disks the owner seals the shard, and the successor's replicas vote although none has its base, so nothing was repaired.
- **Second failed attempt:** such a key sent the request for every shard without a fork. Another model showed that this ended a fork that began during the command,
  and reported healthy shards as unavailable.
- **Tests:** `test_repair_ignores_denied_read`, `test_scoped_key_reports_false_repair`. `test_repair_keeps_fork` guards the fix.

## `accept-loss` reported "no quorum" in a healthy pool

- **Symptom:** after a repair it exited with 6, or with 4, on every repetition.
- **Cause:** its reads checked the admin's watermark, which held a lost write.
- **Fix:** the reads of both commands use a session without watermarks. They return no data. A key without `read` waits for votes, where it did not wait at all.
- **Tests:** `test_accept_loss_reports_false_no_quorum`, `test_accept_loss_after_many_lost_writes`.
