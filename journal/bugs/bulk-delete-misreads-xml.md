# DeleteObjects dropped CDATA and accepted a weak ETag

- **Found by:** a model acting as tester.
- **Symptom:** `<Key>run<![CDATA[&]]></Key>` deleted `run`, and `W/"..."` matched.
- **Cause:** s3s skips CDATA sections, and the gateway dropped the `W/`.
- **Fix:** Any XML body with a CDATA section gets 501, and a weak ETag fails its key with `PreconditionFailed`.
- **Cost:** None.
- **Tests:** `test_bulk_delete_misreads_xml`.
