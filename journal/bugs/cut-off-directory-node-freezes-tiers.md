# A cut-off directory node froze the tiers of its lab

- **Found by** a model acting as tester: the lab's first directory node reached only its own network, and the lab learned no new tier.
- **Cause:** it answered polls although its scans failed, so the other directory nodes were never asked.
- **Fix:** a directory node whose scans fail for half of the labs passes polls on, unless it is the last one.
- **Cost:** while half of the labs are unreadable, all three directory nodes scan.
- **Test:** `test_cut_off_directory_node_freezes_tiers`.
