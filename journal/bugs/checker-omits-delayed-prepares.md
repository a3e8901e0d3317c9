# The availability checker missed a failover whose prepares were still in the network

- **Found by** random seed 12646 of commit bb7e8f0a, in which three replicas and the running writer saved no write.
- **Which side was wrong:** the checker. Two nodes of the owner passed their quorum checks, with reports that were in flight when the checker cut them off, and before any term had started.
  The blocked links buffered their prepares, and delivered them just after the query for unfinished failovers. The guarantee excludes such a failover, and a replica cannot tell a late prepare from a new one.
- **Fix:** The run still requires progress. A failure is accepted only if a replica has promised an unstarted term whose prepare was buffered when the links healed.
  Runs that passed are unchanged, and a returning node that starts a new term still fails the check.
