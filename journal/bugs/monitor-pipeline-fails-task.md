# A background monitor with a pipeline fails its task

Such a task cannot succeed safely. It now fails early, by a documented rule.

- **Found by:** a model acting as tester.
- **Symptom:** A native task that leaves `monitor | while read ...; done &` running fails at `--time`. It succeeded with 0.2.0.
- **Cause:** Since `background-output-truncated`, a task waits for each process that has standard output open and reads from a pipe.
- **Why no fix is possible:** When the script exits, this loop and that of `(sleep 5; echo result) | while read line; do echo $line; done &`
  have the same descriptors, and sleep in the same system call. Only their future differs. Any rule that ends the first one also returns
  a truncated result for the second, which is worse than a visible failure.
- **Change:** The task fails after 10 idle seconds instead of at `--time`. The error names the cause and a redirection that works
  (`skipped-watchdog-hides-lost-output.md`).
- **Test:** `test_monitor_pipeline_fails_task` required a success. It now requires that failure, and a success after the redirection.
- **Earlier releases:** The docs of 0.3.0 already say that this pipeline fails. See also `idle-timeout-fails-finite-background-process.md`.
