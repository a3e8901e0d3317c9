# `mv` of a list skipped a directory

- **Found by:** a model acting as tester.
- **Symptom:** Without `recursive`, it moved the files and returned normally.
- **Cause:** Only a move that selected no file failed.
- **Fix:** A listed directory fails the call before any change.
- **Cost:** One lookup per listed path.
- **Tests:** `test_a_move_skips_no_listed_directory`.
