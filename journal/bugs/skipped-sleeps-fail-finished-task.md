# Skipped sleeps made a finished task exceed its limits

The rule in `skipped-watchdog-hides-lost-output.md` has replaced this fix.

- **Found by:** a model acting as tester.
- **Symptom:** A script with a silent monitor, which computed for a second every ten minutes, failed at `--time`. Variants failed at the
  memory and process limits.
- **Cause:** The fix for `sleeping-background-output-lost.md` ran 32 iterations of the monitor without a timeout, and counted their usage
  against the task.
- **Fix:** Once the node skips sleeps, a limit kills the processes and the task succeeds. So does a timeout of 30 s.
- **Cost:** Background output after that kill is missed, as with 0.2.0. A busy monitor delays the result by up to 30 s.
- **Test:** `test_skipped_sleeps_fail_finished_task`.
