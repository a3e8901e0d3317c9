# A task was accepted from one lab after three labs had disagreed

- **Found by:** A model acting as tester.
- **Symptom:** A nondeterministic job completed without a warning.
- **Cause:** The disagreement cleared the candidates, so the next attempt was sampled at random again.
- **Fix:** The task keeps its disputed results. It then needs two equal outputs, and each lab whose disputed output differs from
  them is excluded.
- **Cost:** More reruns for such tasks.
- **Tests:** `test_disagreement_accepted_unverified`.
