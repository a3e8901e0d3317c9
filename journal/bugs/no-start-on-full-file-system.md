# A node could not start on a full file system

- **Found by** a model acting as tester: nodes that served reads on a full ext4 file system exited at every restart.
- **Cause:** the job service removed and recreated its scratch directory, and the freed block went to root's reservation.
- **Fix:** the directory is cleared and kept. If it is missing and there is no space for it, the node starts anyway.
- **Cost:** in that last case, jobs need a restart once there is space.
- **Test:** `test_no_start_on_full_file_system`.
