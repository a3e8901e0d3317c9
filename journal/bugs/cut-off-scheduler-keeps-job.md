# A cut-off scheduler kept its job

- **Found by** a model acting as tester: a scheduler that reached only its own lab stalled its job for as long as the fault lasted.
- **Cause:** it still answered progress requests, which the other directory nodes took for a working scheduler.
- **Fix:** after a failed queue read it answers that it runs no job, but keeps its tasks. After an outage of the queue, a node waits one poll interval before it starts a job.
- **Cost:** a job can briefly run on two nodes, which is safe.
- **Test:** `test_cut_off_scheduler_keeps_job`.
