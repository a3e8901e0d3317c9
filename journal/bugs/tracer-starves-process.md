# The tracer starved a process beside others that called `stat`

- **Found by:** a model acting as tester, before any release had the bug.
- **Symptom:** Beside 16 polling subshells, 2,000 `stat` calls took over 40 s.
- **Cause:** `waitpid` returns the first stopped thread of a fixed order, and the tracer resumed it at once.
- **Fix:** The tracer collects all pending stops before it resumes any thread.
- **Cost:** One more `waitpid` call per batch.
- **Tests:** `polling_processes_do_not_starve_a_traced_process`. It asserts no speed, so it detects only complete starvation.
