# A receipt that credits another lab settles a worker's batch

This limit remains. Models found it by reading the code, and a test confirms it.

- **Effect:** A lying requester can use a worker without limit, and credit an accomplice. Each of its receipts also settles once on every node.
- **Why a worker cannot detect it:** An honest rerun also ends in a receipt for another lab. Requiring the worker's digest and `is_confirmed` does not
  help, because the accomplice can sign that digest and the requester sets that flag. Settling only the worker's own receipts would stop honest
  jobs with `--verify all`.
- **A fix needs** credit for reruns, which changes receipts and tiers.
- **Test:** `receipt_for_another_lab_settles_batch`, which is expected to fail.
