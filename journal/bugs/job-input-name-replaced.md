# An input whose name is not UTF-8 was mounted under another name

- **Found by:** A model acting as tester.
- **Symptom:** The task saw U+FFFD in the name.
- **Cause:** Names were converted lossily, because a specification stores them as UTF-8.
- **Fix:** `--input`, `--each`, `--file`, programs and validators refuse such a name.
- **Cost:** Such files must be renamed.
- **Tests:** `test_job_input_name_replaced`, `file_whose_name_is_not_utf8_is_refused`.
