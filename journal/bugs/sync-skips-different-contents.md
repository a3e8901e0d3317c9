# `sync` took equal size and time for equal contents

- **Found by:** a model acting as tester.
- **Symptom:** Values of one commit, saved by `put`, were reported as unchanged in both directions although they differed.
- **Cause:** Without a `blake3` attribute, the comparison used the commit's time, and stored its guess as a fingerprint.
- **Fix:** It compares the header's hash, or else the value's bytes. File fingerprints have a new domain, which invalidates those of 0.2.0.
- **Cost:** The first run after the upgrade reads every file, and downloads each private or large value that has no checksum.
- **Tests:** `test_sync_skips_different_contents`, `values_without_a_checksum_are_compared_by_their_contents`,
  `a_state_of_version_2_keeps_its_mount_points_and_no_file_fingerprint`.
