# A watchdog's skipped sleep hides lost background output

- **Found by:** a model acting as tester.
- **Symptom:** `echo first; WRITER & (sleep 900; kill $writer) &` completes with only `first` if the writer sleeps before it computes its
  output. A final `wait $writer` avoids it.
- **Cause:** The node ends all sleeps at once (`sleeping-background-output-lost.md`), so the watchdog kills the writer. The root cause is that it
  guessed whether a process with the output open would still write. Output after a timer was lost in the same way.
- **Fix:** An output is accepted only at its end of file, and no sleep is skipped. Processes that keep it open and are idle for 10 s in total
  fail the task, with an error that names the cause. If all of them are `sleep` commands, which write nothing, the node kills them: `kill $monitor`
  leaves one behind.
- **Rejected:** Waiting until `--time` is sound too, but a forgotten monitor would hold a slot for up to a week in each attempt.
- **Cost:** A script that leaves a silent monitor or watchdog with standard output open now fails, as does a filter that sleeps for over 10 s after
  the program's exit. Both succeeded with 0.3.0.
- **Tests:** `test_skipped_watchdog_hides_lost_output`, `test_background_timer_output_lost`,
  `idle_background_process_fails_the_task_unless_it_is_redirected`, `leftover_sleep_does_not_fail_the_task`.
