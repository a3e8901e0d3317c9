# A purge left expired versions in the files of all replicas

- **Found by:** A model acting as tester.
- **Symptom:** A version that retention had expired was still on five disks 60 s after `rm --purge`.
- **Cause:** An expiry only frees a value, which forces no compaction, and a purge erased only the versions that it removed
  itself.
- **Fix:** A purge erases every value back to the key's previous purge, also when a state transfer brings it. Freeing an extent
  twice is harmless.
- **Cost:** A purge walks the expired links too, and can compact more segments.
- **Attempts:** A walk of the whole chain would also erase what release 0.2.0 left, but n purges of one key would then cost every
  replica n² reads, ahead of the erasures of other owners.
- **Tests:** `test_purge_skips_expired_versions` and `crates/jesper-store/tests/store/reclaiming.rs`.
