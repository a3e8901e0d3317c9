# Kernel memory of a native task is outside `--mem`

This bug is open. Models found it by reading the code, and a test confirms it.

- **Symptom:** A task with `--mem=64M` holds 128 MiB in socket buffers and succeeds. Pipes, inodes and page tables are uncounted too, and the sum of its
  processes can exceed the limit between two polls.
- **Cause:** Resource limits apply per process, and procfs attributes kernel memory to none.
- **Needs a new feature:** Only a memory control group per task accounts for all of it without polling. An unprivileged node has none unless its operator delegates one.
- **Rejected, and not built:** Denying sockets or pipes breaks shells and Python's `multiprocessing`. Charging each descriptor its largest buffer fails honest
  tasks, and misses descriptors that are in transit on a socket.
- **Test:** `test_kernel_memory_exceeds_task_limit`, which is expected to fail.
