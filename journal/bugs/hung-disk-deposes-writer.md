# A node with a hung disk deposed a healthy writer

- **Found by** a model acting as tester: once the balancer had given that node a group, its keys could not be written.
- **Cause:** a candidate sent its `Prepare` without any sign that its disk worked, and then waited for its own promise without end.
- **Fix:** while the last writer answers, a candidate first waits until its copy of the index is durable. If its disk hangs, before or after that, it [requests a takeover](hung-disk-blocks-failover.md).
- **Cost:** a handover starts one sync later. The old writer serves meanwhile.
- **Test:** `test_hung_disk_deposes_writer`, and the scenario `restart_preferred_node_with_hung_disk`, which failed 8 of 8 seeds before.
