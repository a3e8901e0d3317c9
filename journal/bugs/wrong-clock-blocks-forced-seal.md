# One wrong clock blocked a forced seal

- **Found by** a model acting as tester: with the writer's clock 6 minutes ahead and three empty replicas, the shard stayed without a quorum.
- **Cause:** the candidate used only witnesses within 5 minutes of its own clock. Verifiers check only the spread among the witnesses.
- **Fix:** it uses those within 5 minutes of the median of the labs' times, its own included. The verifiers' rule is unchanged.
- **Cost:** none.
- **Test:** `test_wrong_clock_blocks_forced_seal`, and the scenario `force_seal_with_wrong_clock`, which failed 8 of 8 seeds before.
