# A partial move put three members into one site

- **Found by** a model acting as tester: with one learner down, 18 and 46 of 120 sampled keys had three members in a site whose cap is two.
- **Cause:** a move to only the ready learners selected the replicas to drop without regard to sites.
- **Fix:** among equally healthy replicas, a learner replaces one of its own site. Approvers enforce no cap, because that would block repairs.
- **Cost:** none.
- **Test:** `test_partial_move_exceeds_site_cap`. It depends on a random placement: the ported test missed the bug in its one run on 0.2.0, and the original script showed it in 3 of 3.
