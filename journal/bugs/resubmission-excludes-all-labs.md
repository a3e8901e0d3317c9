# A resubmission on which labs agreed excluded all labs

- **Found by:** a model acting as tester.
- **Symptom:** Labs disagreed for a temporary reason. Each later submission failed as not deterministic, although the outputs were equal.
- **Cause:** The fix for `resubmission-accepts-disputed-task.md` let the new output outvote the results of earlier submissions.
- **Fix:** The dispute record names its submission. That of an earlier one still requires two equal outputs, but excludes no lab.
- **Cost:** A lab whose wrong result was not outvoted before its submission ended is not excluded for it.
- **Test:** `test_resubmission_excludes_all_labs`.
