# One false promise stopped a shard once two honest replicas rebooted

- **Found by** a model that checked [an earlier fix](restored-replica-skips-promise.md), on real processes. Release 0.3.0 passed its script.
- **Cause:** the liar's log state no longer counted, but its invented writer still did, so the real writer never counted either.
- **Fix:** only states that count name possible writers. That equals a comparison which the others never answered, so the models' rule is unchanged.
- **Cost:** none.
- **Test:** the scenario `report_invented_writer_to_rebooted_replicas` failed 200 of 200 seeds, and now passes them. The tester's script passes too.
