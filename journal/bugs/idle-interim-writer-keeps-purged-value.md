# A node that took over without writing keeps a purged value (open)

- **Found by** a model acting as tester: one orderly restart of the writer within about 10 s of a put, and a later purge. Release 0.3.0 has it too.
- **Cause:** a candidate replays a replica's unsettled tail with its values, and settling only frees them. `list_former_writers` skips terms without writes. By reading, a former standby and a candidate that lost are affected too.
- **No attempt in code.** Erasing at settling would, by reading, cause a checkpoint and a compaction at each refresh of a standby. Sending a tail to the owner's nodes without values is untried.
- **Test:** `test_idle_interim_writer_keeps_purged_value`, expected to fail.
