# With two replaced disks, a repair waits for the last writer

- **Found by** a model acting as tester: the shard had no quorum while its last writer was down, and `status` showed only a warning.
- **Why the wait stays:** a write can be saved by the writer, the two replicas that lost their disks, and one more replica. If that one lies,
  only the writer's promise reveals the write, so a repair without it could lose a saved write silently. This is an argument, not a model check.
- **Fix:** `status` reports `no_quorum` and names the writer, which the owner starts or retires. The condition in the guarantees now names it too.
- **Test:** `test_repair_waits_for_last_writer`, which first expected a repair without the writer.
