# Workers refused a lab's inputs after its accepted loss

- **Found by:** a model acting as tester.
- **Symptom:** The lab's jobs stayed queued until the workers restarted.
- **Cause:** Workers read inputs in the node's session, whose watermark was a lost head.
- **Fix:** Each input is read in a new session. Its version and hash are pinned, so it needs no watermark.
- **Cost:** None.
- **Tests:** `test_workers_refuse_lab_after_accepted_loss`.
