# A node restart published a refused rotation

- **Found by:** a model acting as tester.
- **Symptom:** Values became undecryptable and a revoked user returned, although `pool publish` had refused the file.
- **Cause:** Every change was written to each node's `pool.updates`, which nodes spread.
- **Fix:** Those files get only what the pool has confirmed. A new node also gets the list that names it, without the ring; peers reject it
  until the publication.
- **Cost:** A restart no longer publishes an offline change.
- **Tests:** `tests/regressions/key_rings/test_restart_publishes_refused_rotation.py`, `crates/jesper/tests/cli/key_rotation.rs`.
