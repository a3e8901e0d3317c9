# A long lineage, or the heads of many terms, exceeded a frame

- **Found by** a model reading the code.
- **Symptom:** a frame holds 32 MiB. Beyond about 7,200 seals with long keys, or 100,000 terms, no learner could have copied the shard. Each request also sent the whole lineage again.
- **Cause:** a lineage was one message, and all term heads were in a transfer's last page.
- **Fix:** a lineage comes in pages of 128 successions, which start at the newest ancestor that the requester knows. Term heads fill ordinary pages, and the importer verifies each on arrival.
- **Cost:** one round trip per page of a lineage. `RequestLineage` names the known shards.
- **Tests:** `long_lineage_arrives_in_pages_and_without_its_known_part`, `the_heads_of_many_terms_are_divided_among_pages`.
