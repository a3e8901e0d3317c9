# Kernel memory of a native task was outside `--mem`

This bug is fixed for sockets, inodes and page tables, and open for other kernel memory.

- **Found by:** models that read the code. A test confirmed it.
- **Symptom:** A task with `--mem=64M` held 128 MiB in socket buffers and succeeded.
- **Cause:** The poll summed only the pages of the task's processes.
- **Fix:** It adds their page tables, 1 KiB per inode of the writable directories, and each open socket's `SO_MEMINFO`. The network namespace's socket count
  also shows closed senders and descriptors in transit, which are charged 256 KiB each. Sockets and inodes count with the lower of two successive polls.
- **Rejected:** Denying sockets breaks Python's `multiprocessing`. Charging each descriptor its largest buffer fails honest tasks.
- **Cost:** A task near its limit can now exceed it: page tables take about 0.2% of a process's memory. A poll reads every descriptor of a task with over eight sockets.
- **Open:** Pipes, `epoll` watches and other kernel objects are uncounted, as are up to eight sockets and an enlarged buffer of a socket without a descriptor.
  A task can exceed the limit between polls. Only a memory control group per task covers everything, and an unprivileged node has none unless its operator delegates one.
- **Tests:** `test_kernel_memory_exceeds_task_limit`, `memory_limit_covers_the_buffers_of_open_and_closed_sockets`, `memory_limit_covers_inodes_and_page_tables`,
  `shared_and_empty_sockets_do_not_exceed_the_memory_limit`. `test_epoll_watches_exceed_task_limit` is expected to fail.
