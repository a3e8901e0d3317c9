# `pool publish` admitted a lab onto retired first replicas

A model acting as tester found it; 0.2.0 has it. With three of them retired since the signatures, the new lab could not write.

- **Cause:** only the sponsors checked the first replicas.
- **Fix:** the publication fails if more than two are retired or have a new disk. The sponsors then sign again.
- **Rejected:** the sponsors' check of the whole placement, because each admission would invalidate the other signed ones.
- **Test:** `test_published_admission_names_retired_replicas`.
