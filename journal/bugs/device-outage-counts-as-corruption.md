# During an outage of its device, a node overwrote an intact block

- **Found by** a model that tested 0.5.0: all requests to a loop device failed for 3 s, and the node replaced 4 KiB of its log by filler.
- **Cause:** the node tested the device with another block of the file. Near the log's end that one was preallocated, so the kernel returned zeros without a request. A file of one block needed no test at all.
- **Fix:** the test reads with `O_DIRECT`, counts only a block that is not all zeros, and falls back to another file. It runs after each of two failures.
- **Cost:** a few more reads per bad block.
- **Tests:** `preallocated_space_does_not_confirm_the_errors_of_an_unreachable_device`, `only_a_block_with_data_shows_a_working_device`. The finder's script needed up to six attempts, so they replace it.
