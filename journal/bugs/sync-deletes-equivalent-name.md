# `sync --delete` deleted the files that it had downloaded

- **Found by:** a model acting as tester.
- **Symptom:** On a file system that ignores Unicode normalization, the destination ended empty, and two keys replaced each other.
- **Cause:** Inodes were compared only among names with one lowercase form, and never for a file with hard links.
- **Fix:** Every key is looked up, and identified by its inode and its parent's. The directory's listing distinguishes hard links. A file
  system that gives each spelling its own inode number is not covered.
- **Cost:** Two `stat` calls per key in a download.
- **Tests:** `test_sync_deletes_equivalent_name`, `any_equivalent_name_is_found_and_hard_links_stay_distinct`.
