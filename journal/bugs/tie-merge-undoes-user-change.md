# The merge of a tie undid the command's own change

- **Found by** models, by reading, and reproduced on real processes.
- **Symptoms:** with two published lists of one version, `user add` of a revoked name succeeded, but its key was invalid. `user revoke` of a name that both lists had added succeeded, but the other list's key became valid.
- **Cause:** a command merged the tied lists' users after its own change.
- **Fix:** it merges them when it opens the lab directory.
- **Cost:** `user add` refuses the name of a user whose list has lost the tie. `lab publish` makes that user valid.
- **Tests:** `the_merge_of_a_tie_keeps_a_user_who_is_added_again` and `the_merge_of_a_tie_restores_no_revoked_name` in `crates/jesper/tests/cli/key_rotation.rs`.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
