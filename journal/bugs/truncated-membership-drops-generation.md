# A truncated response hid a lab's key ring

- **Found by:** a model acting as tester.
- **Symptom:** An online rotation from a backup dropped all generations.
- **Cause:** A response that ended between a list and its ring counted as complete.
- **Fix:** A lab's commands ask only for that lab's updates, and ignore a truncated response.
- **Cost:** They ask all directory nodes instead of six.
- **Tests:** `tests/regressions/key_rings/test_truncated_membership_drops_generation.py`.
