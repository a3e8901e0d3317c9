# One unreadable segment on the writer blocked all overwrites of its keys

- **Found by:** A model acting as tester. Release 0.3.0 has it too.
- **Symptom:** Each overwrite failed and ended the writer's term, while `status` was healthy.
- **Cause:** If no tested block of a file is readable, the error counts as transient, so nothing is repaired. No other node took over, and the error was not counted.
- **Fix:** A writer whose commits have failed for 2 s requests a takeover until a minute after the last failure. `disk_read_errors` includes these errors.
- **Rejected:** Counting the file as corrupt. A quarantine would make a device's brief outage permanent.
- **Cost:** The shard returns to that node after the minute, so such overwrites pause again for a few seconds until the disk is replaced.
- **Later:** The node [fetches the headers](takeover-leaves-no-writer.md) that it needs.
- **Test:** The scenario `fail_reads_of_writer`, 400 seeds, and `test_status_reports_unreadable_file` for the count.
