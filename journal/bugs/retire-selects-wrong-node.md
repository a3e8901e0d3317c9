# A node with a duplicate name could not be retired

- **Found by** a model acting as tester.
- **Symptom:** after two overlapping `node add n1`, `node retire n1` retired the working node, and the unused one blocked every root key rotation.
- **Cause:** the merged membership kept both keys under one name, and commands select nodes by name.
- **Fix:** a node that the current list omits gets its key's first bytes as a name suffix if its name is taken. No signed or hashed byte changes.
- **Cost:** none.
- **Test:** `test_retire_selects_wrong_node`.
