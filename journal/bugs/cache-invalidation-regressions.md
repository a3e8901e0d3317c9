# The removal of cached copies broke concurrent reads and deleted other files

- **Found by:** a model acting as tester, in the fixes of [cached-zarr-write-undoes-saved-writes](cached-zarr-write-undoes-saved-writes.md)
  and [cache-writes-to-previous-pool](cache-writes-to-previous-pool.md).

| Symptom and cause | Fix | Test |
|---|---|---|
| With `same_names`, a write deleted any file with the key's base name. | Only accessed keys have their copies removed. | `test_a_change_removes_no_other_file_with_the_same_name` |
| An upload of an edited copy deleted its source. | The source stays. | `test_an_upload_keeps_its_source_in_the_cache` |
| A writer removed its copy before replacing it, so another process stored an earlier download. | It replaces the copy atomically. | `test_a_cached_write_replaces_the_copy_atomically` |
| A writer read another thread's outdated download. The fallback gave `open_local` a pool address. | Such a read downloads the value again, to a local file. | `test_a_read_ignores_the_outdated_download_of_another_read` |
| A removed copy in a relative `cache_storage` counted as a missing key. | Absolute paths are compared. | `test_a_removed_copy_in_a_relative_directory_is_no_missing_key` |
| An unpickled cache resolved its relative `config` again. | Its options hold the absolute path. | `test_an_unpickled_cache_keeps_its_relative_config` |
| Asynchronous reads of `filecache::` ignored the target's transaction, as in 0.3.0. | They use the checks of other reads. | `test_an_async_read_returns_no_copy_that_a_transaction_has_outdated` |
| Each change hashed and unlinked six paths for every cache. | It hashes once, and skips deleted directories. | None; it affects only speed. |

- **Cost:** While a read with an outdated download is active, each other read of that key downloads it.
  Each change still checks the directory of every cache: with 200 deleted ones, 1,000 writes and deletions take 3 s instead of 0.5 s (25 s before this fix).
