# A cut-off replica served a purged version without a label

- **Found by:** a model acting as tester.
- **Symptom:** `get --version` printed `"stale": false`.
- **Cause:** Reads of old versions fall back to one replica, and the label was dropped without `--allow-stale`.
- **Fix:** Reads of versions and snapshots pass the label on, and fsspec gives a warning. The fallback stays, so that snapshots
  are readable without a quorum.
- **Cost:** A quorum that takes over 1 s also causes the label.
- **Tests:** `test_purged_version_served_unlabelled`.
