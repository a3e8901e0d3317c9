# A writer with a hung disk buffered without a limit

- **Found by** a model acting as tester: the writer held 439 MiB after 450 puts of 1 MB.
- **Cause:** a write stopped counting at its certificate, which does not need the writer's own receipt.
- **Fix:** the writer refuses writes as overloaded while 128 MiB of its own commits are unsynced. A limit on the whole log buffer would have let other labs' commits block its writes.
- **Cost:** past the limit, a writer is only as fast as its own disk.
- **Test:** `test_writer_buffers_without_limit`.
