# Two deleted last segments hid a saved write

- **Found by** a model, from the documents. Two of a write's three replicas started without their last segment while its other holders were down, and a read returned the old value.
- **Cause:** a log without its last segment is a valid shorter log. Only a peer that remembered a later position noticed.
- **Fix:** the name of an empty file holds the last segment's start. A log that does not reach beyond it is unverified.
- **Rejected:** marking every store whose last segment is sealed. The next one is created only by the next write, so intact stores would refuse reads.
- **Cost:** a listing and a rename per segment. A store of release 0.2.0 has no marker until its next segment. A failed rename, or a power loss just after the reserve became a segment, leaves the earlier marker.
- **Tests:** `test_deleted_last_segments_lose_write`, `a_missing_last_segment_makes_the_store_unverified`.
