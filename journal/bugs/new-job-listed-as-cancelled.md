# A job was listed as cancelled during its submission

- **Found by:** A model acting as tester.
- **Symptom:** About a third of new jobs were briefly `cancelled`.
- **Cause:** That state is a summary without a queue record. Submission wrote the summary first, and readers read the queue first.
- **Fix:** Submission also writes the queue record before the summary, and a scheduler waits up to 30 s for that summary. A reader
  reports `cancelled` only if the queue record is absent between two reads of the same submission. A submitter that pauses for
  longer between those writes can still show the state until its last write.
- **Cost:** One more write per submission, one more read per scheduled job, and two more reads per cancelled job in a status. No
  format change.
- **Rejected:** Telling an absent queue record from a deleted one does not cover the resubmission of a failed job.
- **Tests:** `test_new_job_listed_as_cancelled`.
