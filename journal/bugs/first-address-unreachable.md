# A host's second address was never tried

- **Found by:** a model acting as tester.
- **Symptom:** No connection succeeded if the first address dropped packets.
- **Cause:** The addresses were tried in sequence within one timeout.
- **Fix:** The next attempt starts after 250 ms, while earlier ones stay open.
- **Cost:** None.
- **Tests:** `test_first_address_unreachable`.
