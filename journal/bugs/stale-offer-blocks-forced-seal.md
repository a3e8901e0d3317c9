# The offer of an erased copy blocked a forced seal

- **Found by** a model, by reading. In the simulator, the shard then accepted no write in 6 of 8 seeds.
- **Cause:** a candidate waits while a former learner offers a later state. It never probed a node outside the placement, and one that lost its disk sends no further offer, so the last one stayed.
- **Fix:** the candidate also probes each node whose offer it holds. Only that node's own answer ends the wait.
- **Rejected:** ignoring the offers of earlier incarnations. A node can keep its data under a new one.
- **Cost:** one more probe per such node during a campaign.
- **Test:** the scenario `erase_donor_after_offer`.
