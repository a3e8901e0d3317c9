# An interrupted download restarted a value that `put` had saved

- **Found by:** a model acting as tester.
- **Symptom:** The rerun transferred all 128 MiB, although 91 MiB were on disk.
- **Cause:** Only the checksum that `sync` stores could confirm the bytes of an earlier run.
- **Fix:** Without it, the download logs the checksum of each verified prefix beside the partial file, and continues after the longest
  intact one.
- **Cost:** 40 bytes per MiB until the download ends.
- **Rejected:** The manifest's hashes would not do for private values, because they cover ciphertext.
- **Tests:** `test_download_of_put_value_restarts`, `only_an_intact_prefix_is_confirmed`.
