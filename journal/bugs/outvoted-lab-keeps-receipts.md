# A lab that is outvoted later keeps its receipts

This limit remains. It was found and examined only by models that read the code.

- **Effect:** The lab's earlier results of that job still count for its tier. `job results` serves none that lacks a confirmation.
- **Why it stays:** Receipts are write-once, and a tier claim is a set of inclusion proofs that verifies offline. A claimant would omit any revocation.
  No third lab can check that an output was wrong, because programs and outputs are private, so a requester could also revoke the pay for correct work.
- **Needs a new feature:** Publicly verifiable disputes, and claims that prove their absence.
- **Test:** `results_omit_the_unconfirmed_outputs_of_a_worker_that_was_caught_late` covers the results.
