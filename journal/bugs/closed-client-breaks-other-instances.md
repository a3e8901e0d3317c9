# Closing `fs.client` broke other file system objects

- **Found by:** a model acting as tester.
- **Symptom:** Their calls raised `the client is closed`.
- **Cause:** The fix of `transaction-discards-other-threads-file` gave them one client.
- **Fix:** Each has its own client, and the clients share connections.
- **Cost:** None.
- **Tests:** `test_closing_a_client_leaves_other_instances_usable`.
