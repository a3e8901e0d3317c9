# A restored former writer can forget a promise that still counts (open)

- **Found by:** The `late_promises` model. No reproduction on the code was tried.
- **Trace:** The former writer promises a term, returns from a backup, and verifies its log. Replicas A, B and C then promise and confirm. A returns from a backup,
  and verifies its log with D, E and that writer. These four save a write in a lower term, and the candidate starts its term without it.
- **Cause:** A node of the owner never [confirms its promise](late-promise-completes-forgotten-term.md).
- **Why it is open:** No fix was built. With that confirmation, and without [late receipts](late-receipt-completes-lost-write.md), all 3.9 million states pass.
- **Test:** `unconfirmed_promise_of_restored_writer_loses_a_write` requires both results.
