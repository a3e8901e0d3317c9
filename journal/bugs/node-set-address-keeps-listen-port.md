# After `node set --address`, a node listens on its old port

- **Found by** a model that tested the operator's tools.
- **How it showed:** The node stayed unreachable, and nothing named `listen_address`.
- **Cause:** `node add` stores the derived default in `node.toml`.
- **Open.** No fix was tried.
- **Test:** `test_node_set_address_keeps_listen_port`, an expected failure.
