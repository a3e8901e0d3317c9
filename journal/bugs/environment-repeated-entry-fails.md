# An archive that listed a file twice failed on workers

- **Found by:** a model acting as tester.
- **Symptom:** `submit` accepted the output of `tar c packages packages/a`, and each task failed to unpack it.
- **Cause:** GNU tar stores the repetition as a hard link to its own path, and the `tar` crate creates no hard link over an existing file.
- **Fix:** Such a link is skipped, and any other hard link replaces an earlier entry of its path.
- **Test:** `test_environment_repeated_entry_fails`.
