# A busy output filter failed its task as idle

- **Found by:** a model acting as tester, before any release had the bug.
- **Symptom:** A filter that started many short subshells failed after about 100 s.
- **Cause:** A poll of the process tree is not atomic, so some polls saw no running thread.
- **Fix:** A poll is idle only if the tree's count of context switches equals that of the previous poll.
- **Cost:** A forgotten monitor that wakes at least every 100 ms fails its task only at `--time`.
- **Tests:** `background_process_that_runs_between_polls_is_not_idle`.
