# A running client saved plain text in a private namespace

- **Found by** a model that tested the clients beside possible losses.
- **How it showed:** A possible loss removed a shared namespace, and its owner created a private one of that name. A gateway and a Python client kept saving unencrypted values, which another lab read.
- **Cause:** The check every 5 s asked only whether the namespace existed, and renewed the cached visibility. That a visibility never changes does not hold across a loss.
- **Fix:** The check compares the visibility. It uses a session without watermarks, which lost heads would otherwise make refuse. A client still relies on a visibility for 5 s, and for as long as the settings are unavailable.
- **Test:** `test_recreated_namespace_gets_plaintext`.
