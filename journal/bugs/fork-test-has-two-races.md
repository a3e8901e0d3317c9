# The test of a writer's fork failed now and then

- **Found by** CI: `test_fork_by_the_writer_is_caught_although_its_only_holder_is_killed` saw no fork within 20 s. On a machine with a load of 80 to 130 on 32 cores, it failed 2 of 24 and 6 of 50 runs.
- **First cause, in the liar:** it forked only an `Append` to the replica of its latest receipt. With [deferred commits](../commit-packets.md), that replica can get its commit up to 500 ms late, when another one has sent the latest receipt.
  A trace of the six failures showed exactly that: five appends, none to the then latest replica. No fork had happened, so the product had missed none.
- **Fix:** the liar forks the first `Append` to any of the last three replicas that sent a receipt. Three replicas get each commit at once, and the two sets intersect.
- **Second cause, in the test:** 1 of the next 100 runs had a fork and no evidence. The test killed the holder when the liar got a report from it, and restarted it only after the 30 s of P5.
  That report leaves before the forwarded head, and can even answer an earlier probe. This is from reading the code; the failed run has no trace of messages.
  A holder that is killed at that moment takes the only copy of one head with it, and the guarantee starts only once both heads are on honest nodes that can reach each other. No node can forward a head in zero time.
- **Replacement:** the test kills the recipient once a second honest node has the evidence. It still requires evidence in all labs within 30 s, without the recipient, and the resumption.
  Another model checked it, and found it weaker: it would pass if a replica spread only finished evidence, and no scenario covered a next commit with a wrong root.
  `stop_holder_of_rejected_head` now does, without a race: it cuts the holder's power 20 ms after that head was sent, before the valid one is signed.
