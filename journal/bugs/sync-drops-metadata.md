# `sync` dropped the metadata of a touched file

- **Found by:** a model, by reading.
- **Symptom:** An upload for a new time or executable bit removed the user metadata, the ETag and the content type.
- **Cause:** Each upload started from empty metadata.
- **Fix:** A version with equal contents keeps the metadata of the previous one.
- **Cost:** None.
- **Tests:** `an_upload_of_equal_contents_keeps_the_metadata`.
