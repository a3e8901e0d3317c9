# A native task's directory listing failed after 1,024 unfinished ones

- **Found by:** A model, by reading the code.
- **Symptom:** The outer listing got `ESTALE`, which `os.walk` ignores.
- **Cause:** Its snapshot was evicted.
- **Fix:** An evicted listing leaves a cursor with its last name, and continues after that name in a new snapshot.
- **Cost:** Up to 65,536 cursors per task. A listing that makes no progress during that many evictions still gets `ESTALE`.
- **Tests:** `listing_continues_after_many_unfinished_listings`.
