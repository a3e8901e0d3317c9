# A lease assumed a transfer rate of 1 MiB/s

- **Found by:** a model that read the code.
- **Symptom:** A task whose output arrived at 1 Mbit/s lost each lease.
- **Cause:** One deadline covered the inputs, the run and the output.
- **Fix:** An output has only a timeout per page, and all pages but the last must be full. The scheduler cannot observe the loading of inputs, so
  each lost lease of a task doubles the time for it.
- **Cost:** A slow worker loads its inputs several times. Inputs below 8 KiB/s still fail.
- **Test:** None.
