# A client kept writing to a node that it knew to be retired (K49)

- **Found by:** a model, while it tried to reproduce a client's use of a replaced data key.
- **Symptom:** after `node retire --force` of a partitioned writer, a running client fetched the new key ring, but sent every put to that node, which refused it.
- **Cause:** the client did not compare its last writer with the membership.
- **Fix:** no attempt goes to a retired node.
- **Cost:** one lookup per attempt.
- **Remaining:** a client that has not heard of the retirement can send a value under the old key to that node. No check closes this, because the retirement can
  follow the check. Chunks and values that were already stored keep their key; re-encrypting them would be a new feature.
- **Test:** `test_client_keeps_retired_writer`.
