# A lease assumed a transfer rate of 1 MiB/s

- **Found by:** a model that read the code.
- **Symptom:** A task whose output arrived at 2 Mbit/s lost each lease.
- **Cause:** One deadline covered the inputs, the run and the output.
- **Fix:** An output has only a timeout per page, and all pages but the last must be full. The scheduler cannot observe the loading of inputs, so
  each lost lease of a task doubles the time for it.
- **Cost:** A slow worker loads its inputs several times. Inputs below 8 KiB/s still fail. See also `slow-output-never-arrives.md`.
- **Test:** `test_slow_output_loses_lease`. Slow inputs have no test. Two earlier versions of the test failed with the fix, because their
  shaper dropped so many packets that only about 12 KB/s arrived.
