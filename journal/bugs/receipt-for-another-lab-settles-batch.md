# A receipt that credits another lab settles a worker's batch

This limit remains. It was found and examined only by models that read the code.

- **Effect:** A lying requester can use a worker without limit, and credit an accomplice.
- **Why a worker cannot detect it:** An honest rerun also ends in a receipt for another lab. Requiring the worker's digest and `is_confirmed` does not
  help, because the accomplice can sign that digest and the requester sets that flag. Settling only the worker's own receipts would stop honest
  jobs with `--verify all`.
- **A fix needs** credit for reruns, which changes receipts and tiers.
