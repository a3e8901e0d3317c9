# A resumption without a loss quarantined the forked term's writes

- **Found by** a model that tested 0.5.0.
- **Symptom:** after `evidence resume`, two learners reported abandoned writes although nothing was lost. No purge reached those archives, and no node erases them.
- **Cause:** `Seal::may_abandon` holds for every counter of a forked term, also on the adopted branch. A replica that only replaced its tail archived the whole term too.
- **Fix:** a seal whose promises exclude other certificates causes no archive, unless the node holds a later certified head. Any other archive omits the commits that the node keeps, and those up to the adopted head if its log has that head.
- **Cost:** none.
- **Tests:** the scenarios `purge_after_resumption_with_learner` and `purge_after_resumption_with_replaced_tail`.
