# `pool publish` confirmed that data is kept, and it was erased

A model that tested 0.5.0 found it. A plain removal was published after one with `--erase-after`.

- **Cause:** the publication skipped the checks for a removed lab, and nodes ignored the certificate.
- **Fix:** `Membership::check_conditions` is the one check of sponsors, publishers and nodes. Only the certificate that is in effect can be published again.
- **Cost:** none.
- **Tests:** `test_published_removal_that_keeps_data_erases_it`.
