# A put whose manifest the quota refused kept its chunks

- **Found by:** a model acting as tester.
- **Symptom:** The lab stayed above its quota with no key to purge.
- **Cause:** Closing the marker was prepaid, so it succeeded above the quota. The closed upload could not be aborted.
- **Fix:** A closed marker has a one-byte value, so the quota refuses the closing and the upload is aborted. A single put also
  removes its chunks after any definite refusal of the manifest.
- **Cost:** One byte for each closed marker.
- **Tests:** `test_refused_upload_holds_quota`.
