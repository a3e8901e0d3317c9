# Deleted files that a task had mapped did not count for `--scratch`

- **Found by** a model that tested release 0.5.0.
- **How it showed:** A task with `--scratch 16M` held 240 MiB for its whole run.
- **Cause:** The node found deleted files only in `/proc/PID/fd`.
- **Fix:** It also reads `/proc/PID/maps`, and counts such a file up to the end of its mappings. A second model found that this failed a task that mapped 10 GiB of a 4 KiB file, so the sum is capped by the bytes that the task has written (`test_long_mapping_of_small_file_exceeds_scratch`). A task that has written and deleted more than its limit can still fail that way. **This is partial:** a task that maps only the first page still hides the rest, until the file system has 2 GiB free. Only root can read that file's size, through `map_files`. Counting the largest possible size would fail programs that unpack a library, load it and delete it. Keeping a descriptor at each traced `mmap` races with the task's other threads, and misses descriptors in transit on a socket. A sound limit needs a project quota or a file system per task, which an unprivileged node cannot create.
- **Test:** `test_mapped_files_exceed_scratch`; `test_partly_mapped_files_exceed_scratch` is an expected failure.
