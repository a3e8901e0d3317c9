# A full node of the owner could not take over to purge

- **Found by** a model acting as tester: purges failed while the last writer was down.
- **Cause:** a candidate must import the index, and a full one refused every page.
- **Fix:** if the last writer is still down after 15 s, a full candidate imports the index into the space that is set aside for removals.
- **Cost:** that writer refuses values until it has space. An index that exceeds that space still does not fit.
- **Test:** `test_full_owner_cannot_purge`.
