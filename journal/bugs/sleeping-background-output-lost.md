# The output of a background process that slept first was lost

The rule in `skipped-watchdog-hides-lost-output.md` has replaced this fix.

- **Found by:** a model acting as tester.
- **Symptom:** `echo first; (sleep 5; echo second) &` completed under `--verify all` with only the first line, as with 0.2.0.
- **Cause:** The node killed sleeping background processes, because it could not tell them from monitors and watchdogs.
- **Fix:** Before that kill, the tracer makes their next 32 sleeps return at once. Any output then fails the task, with an error that names
  `wait`. That output is not accepted, because skipped sleeps can reorder it.
- **Rejected:** Waiting for every process that has the output open fails each script with a monitor (`background-process-fails-task.md`).
- **Cost:** About one more second, and 32 iterations of its monitor, for such a task. A monitor or watchdog that prints to standard
  output now fails its task; it succeeded with 0.2.0.
- **Left open by it:** Output was still lost after more than 32 sleeps, after a timeout of `select` or `epoll`, or if the process compares the clock
  with a deadline. No finite observation tells such a process from a monitor. The log notes the kill. See also
  `skipped-sleeps-fail-finished-task.md` and `skipped-watchdog-hides-lost-output.md`.
- **Tests:** `test_sleeping_background_output_lost`, `output_after_a_short_background_sleep_is_returned`.
