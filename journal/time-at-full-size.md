# Where the time goes on 3,000 nodes

## The question

Every start is now unverified, replicas renew leases, other labs' reads can need a barrier, and a term needs four replicas. One machine cannot show
whether those rules add traffic or refusals at 3,000 nodes. The last run of that size also measured only how busy the machines were, not with what.
So, before any speed work: on 3,000 nodes, how do the machines spend their time, what do requests wait for, and why are the slowest owners slowest?
