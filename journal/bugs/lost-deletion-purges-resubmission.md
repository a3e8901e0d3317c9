# A deleted job's scheduler purged the results of its resubmission

- **Found by:** a model that read the code; a test then reproduced it.
- **Symptom:** A scheduler was paused while it purged a deleted job. An accepted loss undid the deletion, and the job was submitted again and
  completed. The resumed scheduler purged some of the new outputs, whose tasks cannot run again.
- **Cause:** It read the deletion mark once, and then purged unconditionally.
- **Fix:** The scheduler and `job delete` read the mark after each 1,024 listed headers. Each purge has the new condition `WrittenBy` (wire version 4), with
  which the writer applies it only to the listed header.
- **Rejected:** A version condition holds again, because versions recur after a loss. A check in the scheduler alone cannot stop a write that it sends after a pause.
- **Cost:** One more read per 1,024 records, and a second pass over a range that two nodes purge at once.
- **Test:** `test_lost_deletion_purges_resubmission` pauses `job delete`, and fails 4 of 4 runs on release 0.3.0. Two earlier versions paused the scheduler,
  and showed the bug in 1 of 3 and 0 of 6 runs.
