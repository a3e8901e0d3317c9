# A long path kept a worker from clearing its cache

- **Found by** a model that tested release 0.5.0.
- **How it showed:** One task made 20 nested directories with names of 250 bytes, and its worker was killed. No later start removed anything from the cache, so other labs' private inputs stayed there in plain text.
- **Cause:** The start walked the tree by full paths to make it writable, and returned at the first one above `PATH_MAX`. The end of a task used a second method, `rm -rf`.
- **Fix:** Both use `tree_removal::clear_directory`. It works through directory descriptors, moves directories below 32 levels to the top, and continues after an error. `fs::remove_dir_all` needs a descriptor and a stack frame per level, and a task can nest thousands of levels between two polls.
- **Test:** `test_long_scratch_path_keeps_private_inputs`, and `deep_trees_with_long_names_are_removed_and_link_targets_stay`.
