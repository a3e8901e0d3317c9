# Deleting the state directory stopped running clients

- **Found by:** a model acting as tester.
- **Symptom:** A running client's next write ended as "outcome unknown", although that deletion is the documented step after a loss.
- **Cause:** Only the client's start created the directory.
- **Fix:** A client that finds no watermark file creates the directory again, and stores the head and its seals as in its first operation.
  The deletion resets its watermarks, as it does those of a new client.
- **Cost:** One `stat` per watermark write.
- **Test:** `test_deleted_state_directory_stops_client`.
