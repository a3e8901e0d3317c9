# `sync --delete` did not record the disk behind a link

- **Found by:** a model acting as tester.
- **Symptom:** Another disk at a followed link's target deleted all keys below the link.
- **Cause:** Only mount points in and above the source were recorded. By reading, a link within the source to a mounted directory was
  unprotected too.
- **Fix:** Those in and above each link's target are recorded by canonical path, and protect the keys below the link.
- **Cost:** None.
- **Tests:** `test_sync_delete_linked_disk`, `a_bind_mount_keeps_its_keys_also_behind_a_link`.
