# The idle timeout failed a long task whose output was about to end

- **Found by:** a model acting as tester, before any release had the bug.
- **Symptom:** Under `exec > >(tee log)`, a script that killed its monitor failed if the monitor's `sleep` had over 10 s left, even after hours of work.
- **Cause:** The idle timeout of `skipped-watchdog-hides-lost-output.md` was constant. It exists only to save slot time, but each retry cost more than the wait.
- **Fix:** The timeout is 10 s plus the program's run time. An output is still accepted only at its end of file.
- **Cost:** A forgotten monitor fails its task up to twice as late.
- **Impossible:** Accepting an endless silent monitor, as 0.3.0 did. `while sleep 600; do check; done &` prints if `check` ever does, and no observation decides that.
  Killing a `sleep` that holds only a filter's input is unsound too: in `sleep 5 | reader &`, it sets how long the reader works.
- **Test:** `killed_monitor_behind_a_filter_does_not_fail_a_longer_task`.
