# A mounted file's status change time differs between workers

- **Found by:** a model acting as tester.
- **Symptom:** Native tasks that print a file's `ctime` return different outputs. With verification, the job fails as not deterministic.
- **Cause:** The kernel sets it at the download, and no system call can choose its value.
- **Fix:** The tracer rewrites each `stat` and `statx` result for a mounted file: its access, birth and change times, device, inode, link count, block
  size and count, and a directory's size. Inodes are numbered by path, because the order of first use varies between concurrent processes. The tracer also
  sorts the older `getdents`, which static programs with glibc before 2.28 use. Only x86-64 was tested.
- **Cost:** In a task with mounted files, on a 32-core virtual machine at a load of 95, a `stat` takes 30 to 63 µs instead of 2, and a start of
  Python 60 ms instead of 36. Inode numbers and directory sizes in outputs change.
- **Needs a new feature:** The CPU, `/usr` and the interpreter are the worker's own. Equal ones need a system image per job, and emulation. WASI tasks have neither difference.
- **Tests:** `test_change_time_differs_between_workers`, `status_of_mounted_files_does_not_depend_on_the_host`, `legacy_listing_call_is_sorted_too`.
