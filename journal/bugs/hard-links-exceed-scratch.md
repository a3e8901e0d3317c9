# `--scratch` counted a file once per hard link

- **Found by** a model that tested release 0.5.0.
- **How it showed:** A task with one file of 10 MB under two names failed at `--scratch 16M`.
- **Cause:** Only deleted files were deduplicated by inode.
- **Fix:** One set of inodes covers names, descriptors and mappings.
- **Test:** `test_hard_links_exceed_scratch`.
