# One lying node made `status` and `node ok-to-stop` run without end

- **Found by** a model that tested 0.5.0.
- **How it showed:** A node padded each page of routes with an unsigned copy of a known seal, one byte after the requested key. The commands fetched over 16,000 pages in 60 s.
- **Cause:** The view skips a known seal unverified, but the listing took its next key from it. Each page had its own deadline.
- **Fix:** A page continues a listing only if it has 1,024 different sealed shards that overlap the range and descend from the requested one, by the client's verified descriptors. Verifying only the last seal would not suffice: true seals could then advance a listing by one shard per page.
  The listing has one deadline, which each such page extends by 2 s.
- **Tests:** `a_node_that_pads_its_pages_does_not_prolong_a_listing` and `the_pages_of_a_listing_share_one_deadline` in `jesper-client`.
- **Cost:** A listing of many thousand seals needs a longer `--timeout` on a link that takes over 2 s per page.
