# A task took its worker's whole disk with one ioctl

- **Found by** a model that tested release 0.5.0.
- **How it showed:** `FS_IOC_RESVSP64` for 8 GiB left 0 bytes free in a tenth of the samples, although `--scratch` was 16M.
- **Cause:** The filter denied only the system call `fallocate`. The kernel maps three ioctl requests to the same operation.
- **Fix:** The filter denies the whole ioctl type `X`, which also holds XFS's older preallocations and its extent size hints.
- **Test:** `test_preallocation_fills_worker_disk`. It requires that no block is allocated, where the first script sampled the free space.
