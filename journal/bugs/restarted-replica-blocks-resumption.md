# A restarted replica blocked a fork's resumption

Found by one of 10,000 random simulator seeds.

**Symptom.** After a fork and the retirement of one replica, `evidence resume` never succeeded.

**Cause.** A second replica had been down when the forked term started, and that term start had no certificate. The replica learned of the evidence first, and refused the term's commits.
Its log therefore never covered its peers', so it stayed unverified and promised nothing. The exemption for stopped replicas did not apply, because it had not reached the term.

**Fix.** An unverified replica replays commits of a forked term until it has promised that term. The resulting state is the one that it reaches when the term start arrives before the evidence, so no quorum rule changes.
We rejected exempting a replica whose peers report the fork, because that would let an old disk skip its verification on others' word.

**Test.** `restart_replica_behind_forked_term`. Without the fix, five of six seeds fail.
