# Two admissions of one lab split the pool's view of its first shard

A model acting as tester found it. Two different certificates were published during opposite outages, and the new lab could not write.

- **Cause:** a node keeps its first admission of a lab, and two labs sufficed for a publication.
- **Fix:** an admission is sent only after a quorum of labs has responded without another one, and succeeds only if a quorum accepts it.
- **Cost:** one more round trip. Without a quorum, which counts admitted labs whose nodes have not started, it needs `pool publish --force`.
- **Rejected:** letting nodes select one certificate, because the other one's shard can hold saved writes.
- **Later:** [forced admissions](forced-admissions-split-membership.md) still split the nodes in 0.5.0.
- **Test:** `test_two_admissions_split_membership`.
