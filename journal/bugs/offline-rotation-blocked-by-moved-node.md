# An offline rotation with an address change could not be published

A model acting as tester found this unreleased regression. `pool publish` reported a moved, running node as unresponsive.

- **Cause:** a rotation needs every node of its lab, and the command called them only at their published addresses.
- **Fix:** it also calls them at the file's addresses. Those alone would miss a node that moves after the publication.
- **Cost:** one more connection attempt per moved node.
- **Test:** `test_offline_rotation_blocked_by_moved_node`.
