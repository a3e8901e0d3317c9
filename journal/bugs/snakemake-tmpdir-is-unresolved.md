# `{resources.tmpdir}` reached a task as `<TBD>`

- **Found by:** A model that tested 0.5.0.
- **Symptom:** The shell read it as two redirections.
- **Cause:** Snakemake leaves that resource to the remote process.
- **Fix:** It is `/tmp`.
- **Cost:** None.
- **Tests:** `test_executors_give_equal_files[tmpdir]`.
