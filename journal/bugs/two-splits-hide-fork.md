# A fork gave no evidence if both branches split

- **Found by** a model that tested forks with an accomplice.
- **How it showed:** An owner and one accomplice certified two branches of one term, and split the shard on each. The range refused for good, and nobody was convicted (P5). Only the two liars ran a patched program.
- **Cause:** A node that got the second seal recorded a divergence, but never compared its heads with its log. All later messages of the other side name shards that the node does not accept.
- **Fix:** The heads of a valid second seal become unlogged heads, which are compared and forwarded like any other.
- **Test:** The scenario `fork_term_with_second_seal` fails 5 of 5 seeds without the fix, and passes 100 of 100 with it. The finder's script, with its liars built again, got the evidence 1 s after the partition ended (one run).
