# A stalled completion undid an upload that its retry had confirmed

- **Found by:** a model acting as tester. No release has this bug.
- **Symptom:** A gateway stalled after sending a manifest, and another confirmed the upload. After a loss of its chunks, the first resumed.
  `get` then returned the older value with exit code 0, before any `accept-loss`.
- **Cause:** The uploader [undid a version with a lost chunk](failed-completion-replaces-readable-value.md), but cannot know whether another call has confirmed it.
- **Fix:** An uploader never undoes a version.
- **Cost:** The bug that the undo addressed is open again. It causes an error, and no wrong value.
- **Test:** the scenario `resume_confirmed_upload_after_chunk_loss`.
