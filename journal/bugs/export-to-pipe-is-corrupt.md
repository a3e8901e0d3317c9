# An export to a pipe did not verify

- **Found by:** a model acting as tester.
- **Symptom:** The output of `snapshot export -o /dev/stdout` had surplus bytes. `verify /dev/stdin` also failed on a piped export.
- **Cause:** The summary followed the file in the same pipe, and `verify` opened its input twice.
- **Fix:** `snapshot export` and `evidence export` print the summary to stderr in that case. `put`, `ls`, `history` and `tier` refuse that pipe
  for their proof. `verify` opens its input once. There is no cost.
- **Tests:** `files_written_to_a_pipe_verify_from_a_pipe`.
