# Two faults at the end of a damaged log

A model acting as tester found both while it checked 2e85523, which keeps the incarnation after a corrupt sync marker. That commit widens both triggers.
No fix was attempted, and the commit was not undone, because no time remained for a full test run. Release 0.5.0 [fixes both](../unverified-starts.md#log-recovery).

| Test | Symptom | Cause | Release 0.4.0 |
|---|---|---|---|
| `test_corrupt_marker_hides_zeroed_batch` | Three replicas have a corrupt marker, zeros in place of a later synced batch, and an outdated `last-segment-START`. With the writer down, a read returns the replaced value, and no loss is reported | Recovery takes the damage for a torn write | Reports the loss, but gives the same read if the marker is zeroed too |
| `test_full_node_with_corrupt_tail_cannot_start` | Each start fails with `ENOSPC` | Recovery writes the quarantine file before it truncates the segment that was the reserve | Fails only once load has used the reserve. A clean stop now frees the preallocated space, so the reserve is used sooner |
