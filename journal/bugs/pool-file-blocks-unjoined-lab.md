# `pool.toml` in a lab directory blocked additions before `lab join`

A model acting as tester found this unreleased regression. `node add` failed with "cannot reach the pool".

- **Cause:** every such directory counted as a restored early backup, which must publish its changes.
- **Fix:** there `node add`, `node set` and `user add` continue offline if the pool is unreachable or lacks the lab,
  and print that nothing was published. Revocations, retirements and rotations still fail.
- **Cost:** those commands first try to reach the pool.
- **Tests:** `test_pool_file_blocks_unjoined_lab`, `a_founder_adds_members_beside_the_pool_config_and_repeats_an_interrupted_join`.
