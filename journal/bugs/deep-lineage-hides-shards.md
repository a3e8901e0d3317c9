# A lineage of over 1,024 seals hid shards from listings

- **Found by:** A model acting as tester.
- **Symptom:** `list_shards` returned sealed ancestors, so `status` was critical on a healthy pool. Drains, retirements and
  `accept-loss` use the same listing.
- **Cause:** Each page started at the lab's first shard. A page full of known ancestors made no progress, which was taken for the
  end. By reading, one node could also make the listing skip keys, because the furthest answer counted.
- **Fix:** A page starts at most 512 seals above the known shard, and the listing continues at the nearest answer that makes
  progress.
- **Cost:** One more request per 512 seals of a deep lineage.
- **Tests:** `test_deep_lineage_hides_shards`, `crates/jesper-client/tests/records/routes.rs`.
