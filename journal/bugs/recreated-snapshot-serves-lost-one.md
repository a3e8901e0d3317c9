# A running client served a lost snapshot in place of the new one

- **Found by** a model that tested the clients beside possible losses.
- **How it showed:** After an accepted loss, a gateway and a Python client returned old values and false absences for a snapshot that had been created again.
- **Cause:** The cache confirmed only that version 1 of the name was not removed, and a loss reuses version numbers.
- **Fix:** The confirmation compares the header, and the cache opens the snapshot again if it differs. In the test, the running client then refuses that read by a watermark in its memory, with the advice to restart it.
- **Test:** `test_recreated_snapshot_serves_lost_one`.
