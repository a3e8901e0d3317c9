# A completed upload stayed open for a user without `purge`

- **Found by:** a model acting as tester.
- **Symptom:** The upload was still listed, accepted parts, and failed every repeated Complete. By reading, such a marker of a
  snapshot also suspended retention.
- **Cause:** The clean-up stopped at the refused purge of the part records, before it removed the marker.
- **Fix:** The uploader then deletes the marker, and the collector finishes deleted markers. Retention waits only for open
  uploads.
- **Cost:** The collector also lists the tombstones in `_uploads`. A collector of 0.2.0 ignores deleted markers.
- **Tests:** `test_user_key_upload_stays_open`, `a_refused_put_without_the_purge_permission_leaves_no_open_upload`.
