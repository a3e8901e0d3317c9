# An archive that repeated a file through a symbolic link failed on workers

- **Found by:** a model acting as tester.
- **Symptom:** `ln -s lib lib64; tar cf environment.tar lib lib64 lib64/x` gave an archive that `submit` accepted and no worker could
  unpack.
- **Cause:** GNU tar stores `lib64/x` as a hard link to `lib/x`. The worker removed the existing file at the link's path, which was its
  target.
- **Fix:** A hard link is skipped if its path and its target already have the same inode.
- **Cost:** One more `lstat` per repeated hard link.
- **Test:** `test_archive_repeats_file_through_symlink`.
