# Without state, `sync --delete` deleted the keys of an absent disk to which a directory was moved

- **Found by:** a model acting as tester.
- **Cause:** An unchanged object never gained the attribute `volume`.
- **Fix:** The smallest file of each mount point below the source is uploaded again if its object lacks that mount point. That also covers objects of 0.2.0.
- **Rejected:** Updating every object would upload the whole disk again.
- **Cost:** One more version per such mount point.
- **Test:** `test_stateless_sync_deletes_migrated_disk`.
