# `repair --force` accepted a loss that it had not caused

- **Found by** a model acting as tester: a forced seal from a remaining copy completed during the command, and reads then returned an older value without any refusal.
- **Cause:** the command accepted every new possible loss in the range. Its user agrees only to ranges that continue empty.
- **Fix:** it accepts only seals whose tree is empty. Any other loss waits for `accept-loss`.
- **Cost:** none.
- **Test:** `test_repair_accepts_other_loss`.
