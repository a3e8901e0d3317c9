# After 40 root rotations, a lab's added nodes got no receipts

- **Found by:** a model acting as tester.
- **Symptom:** Their tasks timed out without a cause.
- **Cause:** A receipt's metadata proves its worker with 96 bytes per rotation. A lab may rotate 64 times, but metadata had at most 4,096 bytes.
- **Fix:** The limit in `_receipts` derives from the limit on rotations, and is 8,192 bytes. Other namespaces keep theirs.
- **Cost:** A format change: 0.2.0 refuses such a record.
- **Test:** `test_worker_proof_exceeds_metadata`.
