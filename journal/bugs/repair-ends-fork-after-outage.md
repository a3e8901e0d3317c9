# `repair --force` ends a fork if its probe times out

- **Found by:** A model, as the tester of [the fixes to the recovery commands](recovery-commands-misread-errors.md). Release 0.4.0 has the bug too.
- **Symptom:** A forked shard's six members pause for 16 s while `repair --force --timeout 10s` runs. The command exits with 0 and names no fork.
  The shard then serves requests, although the signer is not retired. Only `evidence resume` may end a fork.
- **Cause:** `commands/repair.rs` counts a shard whose probe times out as unavailable. It then sends the same request as `evidence resume --force`, and retries it until the members return.
  By reading, that request can also select a branch.
- **Open.** No fix has been attempted.
- **Test:** `test_repair_ends_fork_after_outage`, expected to fail.
