# A watchdog's skipped sleep hides lost background output

This bug is open.

- **Found by:** a model acting as tester.
- **Symptom:** `echo first; WRITER & (sleep 900; kill $writer) &` completes with only `first` if the writer sleeps before it computes its
  output. A final `wait $writer` avoids it.
- **Cause:** The node ends all sleeps at once (`sleeping-background-output-lost.md`), so the watchdog kills the writer. A fix needs the
  deadline of each sleep; none was tried.
- **Test:** `test_skipped_watchdog_hides_lost_output`, which is expected to fail.
