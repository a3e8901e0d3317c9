# `pool publish` could leave a pool with five labs

- **Found by:** A model acting as tester, by reading.
- **Symptom:** Two removals that were signed offline in a pool of seven were both published, so no shard had five other labs.
- **Cause:** Only signing checked the number of labs.
- **Fix:** `pool publish` repeats the check. Nodes cannot, because they must accept certificates in any order, so two simultaneous
  publications can still pass.
- **Cost:** None.
- **Tests:** `crates/jesper/tests/cli/departures.rs`.
