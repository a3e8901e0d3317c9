# The chunks of a lost version are never freed

- **Found by** a model that tested the clients beside possible losses.
- **How it showed:** A possible loss removed the version of a 4 MiB value, whose chunks were in another group. They survived a purge of the namespace and `gc --force`.
- **Cause:** The collector finds chunks only through a marker or a version, and both were gone.
- **Open.** No fix was tried.
- **Test:** `test_lost_put_leaks_chunks`, an expected failure.
