# A slow client's large put never replaced an unreachable writer

- **Found by** a model acting as a tester. Release 0.4.0 has it.
- **Symptom:** a client with an uplink of 1 Mbit/s cannot reach the writer. A put of 1 MB fails after a timeout of 60 s beside two healthy nodes of the owner; 300 kB are saved.
- **Cause:** the client reports the writer only after a redirect, and each redirect costs an upload of 8.5 s. A node ends a series of reports after a pause of 6 s, so none lasts the 2 s that a takeover needs.
- **Test:** `test_slow_client_never_causes_takeover`, expected to fail.
