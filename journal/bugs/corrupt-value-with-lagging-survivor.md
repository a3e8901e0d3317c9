# A corrupt value on the last copy stops its range if a lagging replica remains too (open)

- **Found by:** A model acting as tester. The [fix for a single remaining replica](corrupt-value-blocks-last-copy.md) does not cover it.
- **Symptom:** Three replicas lost their disks, one had missed a write, and that value was corrupt on the fifth. The range stayed without a quorum.
- **Cause, by reading:** The lagging replica must receipt the forced seal, but cannot catch up past the value. Zeros may replace a value only after a certified
  forced seal with one promise.
- **Why it is open:** No fix was built. The lagging replica would have to accept zeros before the seal is certified, and a replica that lies could then
  withhold values. A rule could derive that permission from the seal's promises, for the commits that only one of them reports.
- **Test:** `test_corrupt_value_with_lagging_survivor`, expected to fail.
