# A receipt that credits another lab settles a worker's batch

This limit remains. Models found it by reading the code, and a test confirms it.

- **Effect:** A lying requester can use a worker without limit, and credit an accomplice. Each of its receipts also settles once on every node.
- **Why a worker cannot detect it:** An honest rerun also ends in a receipt for another lab. Requiring the worker's digest and `is_confirmed` does not
  help, because the accomplice can sign that digest and the requester sets that flag. Settling only the worker's own receipts would stop honest
  jobs with `--verify all`.
- **Why it is a condition:** One side must deliver first, and there is no arbiter. Credit for reruns would count a task twice. A worker could demand its own receipt
  for a share of its runs, but a liar would then pay only that share, and an honest worker that mostly gets reruns would stop.
- **What holds:** The receipt needs the accomplice's signature, so both labs lie, as in a ring that accepts empty tasks. No output is wrong, and no task counts twice.
- **Test:** `receipt_for_another_lab_settles_batch_and_counts_once`.
