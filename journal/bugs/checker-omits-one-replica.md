# The availability checker never saw one replica's promises

- **Found by** random seed 3169 of commit 6abd8f41, in which three replicas and the running writer saved no write.
- **Which side was wrong:** the checker. One of the three had promised term 3 to a node that was then cut off, and term 2 had started with the other four replicas. That is an unfinished failover, which the guarantee excludes.
  The writer is right not to start a later term while only four replicas are up: the one that claims the promise may lie, and would then stop a working shard.
- **Cause:** the checker asked each member for its promises in the name of the first replica, and read the answers from the network. That replica's answer to itself is no packet.
- **Fix:** the first replica is asked in the name of the second. The seed runs as before up to that query, which now shows the promise.
