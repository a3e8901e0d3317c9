# A distant write-only user got no confirmation in a new term

- **Found by:** a model, by reading.
- **Symptom:** A verified save exited with 4. By reading, it was 8 before the fix of `denied-put-applies`.
- **Cause:** The client waits 250 ms for the signer to link the new head with its watermark, and then reads from a replica, which needs `read`.
- **Fix:** If that read is denied, it asks the signer again and waits until the deadline. If the signer fails too, the outcome stays unknown.
- **Cost:** One more round trip per term for such a user.
- **Test:** `write_only_user_asks_a_slow_signer_again`. A scenario that delays each send of the writer by 300 ms failed before the fix, and in
  one of ten runs after it. The probable cause is a repeated attempt, which such a user cannot confirm (`denied-put-applies.md`).
- **Second fix:** A lab's only node gets a repeated attempt while the first is unanswered. `AlreadyApplied` could arrive first, and its denied confirmation
  ended the write. The client now waits for that node's other reply. `write_only_user_awaits_the_reply_to_its_first_attempt` shows that order.
- **Remaining:** If the first reply is lost, or another node has taken over, such a user still gets an unknown outcome.
