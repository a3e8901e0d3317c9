# A DuckDB query in a loop was refused without a concurrent write

- **Found by:** a model that reviewed the fixes for 0.6.0. No release has it.
- **Symptom:** After a query that needs only a Parquet footer, such as `count(*)`, and a replacement of the file, the next query from the same line failed with "has changed".
- **Cause:** Calls from one instruction of one frame counted as one statement until a scan started, so the second query looked like a self-join of two versions.
- **Fix:** A trace function marks the calling frame, and removes itself at the frame's next line. Accepting the latest version instead would let a self-join mix versions.
- **Test:** `test_a_query_without_a_scan_fails_no_later_query_of_its_loop`.
- **Cost:** The thread has a trace function during the call. The refusal remains under a debugger or another tracer, and between the statements of one `execute`. A repetition of the query succeeds.
