# A repair ignored a learner that had left the placement

- **Found by:** A model acting as tester.
- **Symptom:** The last copy was on a learner that had started to drain. The range stayed unavailable, and `repair --force` emptied it.
- **Cause:** The owner derived the learners from the present placement. Asking draining nodes too fixed the reported case, but
  not a learner that new nodes had displaced.
- **Fix:** Once saved values may be lost, each holder reports its copy every second to the owner, the remaining replicas and the placed
  nodes, which then accept reports from any node. A reported ancestor's head now needs the owner's signature to delay a seal.
- **Failed attempt:** A wait of 3 s in every campaign never ended while two of the owner's nodes competed. It now starts with the first one.
- **Cost:** Such a forced seal takes up to 3 s longer if the pool has nodes that the owner does not probe.
- **Tests:** `test_repair_ignores_learner_copy`, and the scenario `displace_last_learner`.
