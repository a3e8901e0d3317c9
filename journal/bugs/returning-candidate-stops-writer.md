# A returning candidate stopped a working shard

Found by 10,000 random simulator seeds, of which two failed this way.

**Symptom.** With two replicas down, a shard refused all writes, although its writer and three replicas were up.

**Cause.** Another node of the owner had been cut off during a campaign, and returned after the two replicas had failed. It then deposed the writer and could start no term.
In one seed it repeated a `Prepare` from before the partition. In the other, its quorum check counted two reports that were four seconds old.

**Fix.** A quorum check counts only reports of the last 2 s. A campaign without any replica's promise ends once too few replicas are up, so the next one repeats the check.
Replicas that fail within those 2 s, or with a `Prepare` in flight, still stop the shard until one returns.

**Wrong guess.** We first excluded replicas that the failure detector calls down. A packet that was buffered during the partition marks its sender as up again, so the second seed still failed.

**Tests.** `reconnect_candidate_with_outdated_reports` and `reconnect_candidate_with_lost_prepares`. Without the fix, 17 and 16 of 20 seeds fail.

The same sweep reported a stale read that was the simulator's own error: a colluding owner also falsified its votes as a replica of a second owner, which gave that shard two lying replicas.
