# A validator could not import the job's program

- **Found by:** A model acting as tester.
- **Symptom:** Every correct output was rejected with `ModuleNotFoundError`.
- **Cause:** The validator's files replaced the program's.
- **Fix:** `/job` holds both.
- **Cost:** None.
- **Tests:** `test_validator_lacks_program`.
