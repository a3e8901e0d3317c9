# `get -o /dev/stdout` replaced the file that stdout was redirected to

- **Found by** a model acting as tester: in `{ echo before; jesper get KEY -o /dev/stdout && echo after; } >> job.log`, the log held only the value.
- **Cause:** an output file followed the link to the regular file, and renamed a new file over it.
- **Fix:** a link to the file behind stdout or stderr is written through that stream. `--proof`, `--receipt` and exports share the code. `/dev/fd/N` of another descriptor still replaces its file.
- **Cost:** none.
- **Test:** `test_output_to_dev_stdout_replaces_log`.
