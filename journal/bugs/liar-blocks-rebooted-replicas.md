# One false promise stopped a shard once two honest replicas rebooted

- **Found by** a model that checked [an earlier fix](restored-replica-skips-promise.md), on real processes. Release 0.3.0 passed its script.
- **Cause:** the liar's log state no longer counted, but its invented writer still did, so the real writer never counted either.
- **Fix:** only states that count name possible writers. That equals a comparison which the others never answered, so the models' rule is unchanged.
- **Cost:** none.
- **Test:** the scenario `report_invented_writer_to_rebooted_replicas` failed 200 of 200 seeds, and now passes them. The tester's script passes too.

## The same stall with an invented counter

- **Found by** a model that ran further seeds. The liar reports an adoptable term (100) for an invented writer, with a last counter in that term, and then stops.
- **Cause:** replica A verified its log with B, C, D and the writer, but restored the highest promise of *all* states, including the liar's, which did not count.
  A's own promise then named the invented writer, so the writers no longer counted as a member, and A could not exclude a successor. It kept reporting
  itself as unverified, and B, which now read that promise from A, had only two verified peers. A refused the old term, and B could neither receipt nor promise.
- **Why it passed before:** three replicas' promises could start a term. The unfixed code passes 52 of 100 seeds, and 100 of 100 with `--disable four-promises`.
  The stall does not follow from the rule of four promises, though: four honest replicas are up.
- **Fix:** a comparison restores promises only from the states whose logs it covers. `filter_by_promises` uses the same selection.
- **Safety:** no count has changed. An uncovered state counts towards no quorum, and its message could have been lost, so no argument may rely on its promise.
  Every state that counts still has no promise above the restored one: the filter's selection is the restored one or a subset of it.
  The model `old_disks` has always taken promises from covered peers only. A fork, a possible loss of values and a full replica's vote or early promise still use all states.
- **Not chosen:** excluding a successor before the promise is restored. By reading, that ends the stall too, but the lie would still force a failover.
- **Tests:** `report_invented_counter_to_rebooted_replicas` passes 100 of 100 seeds. `report_invented_term_to_one_rebooted_replica` covers a lie whose state counts,
  so that one replica must adopt the term. It passes 100 of 100 with and without the fix.
- **Remaining, by reading:** if a replica that has adopted such a term restarts together with another one before the next term starts, both wait for the fifth replica.
