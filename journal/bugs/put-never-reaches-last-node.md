# A new process could not get past 16 silent nodes of its lab

- **Found by:** a model acting as tester.
- **Symptom:** Every `jesper put` failed while a late node in failover order was the writer.
- **Cause:** A write probed eight nodes together, and then spent 1.1 s on each further one.
- **Fix:** Once those eight are silent, it probes all others together.
- **Cost:** One request per node of the lab and probe round, in such an outage only.
- **Tests:** `test_put_never_reaches_last_node`, `a_new_process_reaches_the_last_of_80_writers`.
