# A forked child kept a put from resuming

- **Found by** a model that tested the clients.
- **How it showed:** A `put_file` that was cancelled after a `multiprocessing` worker had started sent all its chunks again.
- **Cause:** The lock of the resume file was released by closing its descriptor, of which the child had a copy.
- **Fix:** Dropping the file unlocks it.
- **Test:** `a_copy_of_the_descriptor_does_not_keep_the_lock`.
