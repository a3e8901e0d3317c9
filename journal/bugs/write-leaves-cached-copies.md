# Open: some cached copies outlive a write of their process

- **Found by:** a model acting as tester. Release 0.3.0 has it too.
- **Symptom:** A cache returns the old value from a read-only directory of `cache_storage`, for an archive's member, or if it is created after the write.
- **Cause:** A change removes only the key's own copies, in the writable directories of existing caches.
- **Fix:** None attempted. Each read would have to compare its copy's version with the pool's.
- **Test:** `test_a_write_outdates_the_copy_in_a_read_only_directory`, expected to fail.
