# `watch` refused a valid cursor as lost

- **Found by:** a model that tested 0.5.0.
- **Symptom:** With one liar and one honest replica with an abandoned tail, 10 of 10 watches told the user to discard the cursor.
- **Cause:** Two mismatching log paths counted as proof of a loss, but an honest replica proves from its uncertified heads too.
- **Fix:** It takes four. Three replicas hold the certified head and at most one of them lies, so at most three paths can mismatch. Answering only from settled heads was not chosen: it needs every node to upgrade, and delays the watermark check that uses the same request.
- **Cost:** With two replicas down, a lost cursor gives a retryable refusal until a fourth replica answers.
- **Tests:** The scenario `resume_cursor_despite_wrong_log_paths`.
