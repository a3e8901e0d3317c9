# A native task inherited the node's descriptors

- **Found by** a model that tested release 0.5.0.
- **How it showed:** A start script locked the node's directory on descriptor 9. Another lab's task read `node.toml` through it, and created a file there.
- **Cause:** The launch script replaced only descriptors 3 to 7, and bubblewrap passes on all others. The node's own descriptors are close-on-exec, but those that it inherits are not.
- **Fix:** The probe that creates the sandbox marks every descriptor above 2 as close-on-exec, and no native task runs if that fails. `close_range` would need Linux 5.11, and a `pre_exec` hook a fork of the whole node for each task.
- **Test:** `test_task_inherits_node_descriptors`.
