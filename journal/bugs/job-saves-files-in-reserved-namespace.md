# A forged job made a node write to `_jobs`

- **Found by** a model acting as reviewer: a user with only `read` and `jobs` wrote a specification whose output prefix was in `_jobs`.
- **Cause:** only the client refused a reserved prefix. The scheduler checked that the user may write there, which `jobs` allows. The node then
  signed the saved files, and a specification among them would have had the node's permissions.
- **Fix:** `authorize_outputs`, which the client and the scheduler share, refuses every reserved namespace.
- **Test:** `scheduler_refuses_a_forged_specification_with_a_reserved_output_prefix`.
