# A sleeping background process made a task time out

The rule in `skipped-watchdog-hides-lost-output.md` has replaced this fix.

- **Found by:** a model acting as tester.
- **Symptom:** A script with a monitor or a watchdog ran until `--time`, and the error suggested a longer limit.
- **Cause:** The fix of `background-output-truncated` waited for every process that had inherited standard output.
- **Fix:** After the program has succeeded, the task also ends when all its threads sleep in five successive polls and no filter
  remains. A filter has the output open and reads from a pipe. Idleness alone would accept the empty output of a `sort` that still
  waits for input. A timeout after the program's exit names its cause.
- **Cost:** Half a second for such a task. As in 0.2.0, a background process that sleeps and then writes loses that output,
  because it cannot be told from a watchdog; the log notes the kill. A busy monitor, or one that keeps a filter's input open,
  still fails the task.
- **Tests:** `leftover_sleep_does_not_fail_the_task`, `unfinished_filter_fails_the_task_with_its_cause`.
