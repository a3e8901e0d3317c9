# Deleting the state directory failed the puts in flight

- **Found by:** a model acting as tester.
- **Cause:** The client checked for the directory only before it wrote the watermark.
- **Fix:** It repeats that write after `NotFound`, until its lock timeout.
- **Test:** `test_state_deletion_during_put_fails`.
