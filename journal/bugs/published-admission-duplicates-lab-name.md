# `pool publish` admitted a second lab with a member's name

A model acting as tester found it; 0.2.0 has it. The name then resolved to no lab, also after the duplicate's removal.

- **Cause:** only the sponsors checked the name, and removed labs made a name ambiguous.
- **Fix:** the publication checks the name against a quorum of labs. Of labs with one name, the only one that is not removed has it.
- **Cost:** see [two admissions](two-admissions-split-membership.md).
- **Test:** `test_published_admission_duplicates_lab_name`.
