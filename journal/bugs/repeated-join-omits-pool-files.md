# A repeated `lab join` wrote no pool files for nodes

A model acting as tester found this unreleased regression. After an interrupted `lab join`, a founder's second one
succeeded, but its nodes could not start.

- **Cause:** only the first join wrote the files, and it wrote `lab.toml` before them.
- **Fix:** each join writes them where one is missing. It has no cost.
- **Tests:** `test_repeated_join_omits_pool_files`, `a_founder_adds_members_beside_the_pool_config_and_repeats_an_interrupted_join`.
