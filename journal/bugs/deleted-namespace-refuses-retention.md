# The retention period of a deleted namespace cannot be set

This bug is open. No code was changed.

- **Found by:** a model acting as tester. After an accepted loss, retention stays suspended until the namespace is created again.
- **Cause:** the period is stored in the version before the deletion, and `set_retention` requires an existing namespace.
- **Examined by reading:** a period in the deletion's record needs a new format, because its absence there cannot also mean `forever`.
  Writing the period and then the deletion again leaves the namespace in existence after an interruption.
- **Test:** `test_deleted_namespace_refuses_retention`, which is expected to fail. It shows the refusal without a loss.
