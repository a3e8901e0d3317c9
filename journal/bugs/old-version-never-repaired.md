# A corrupt value far back in its chain was never repaired

- **Found by:** A model acting as tester.
- **Symptom:** Four replicas each had one corrupt value 20,000 versions back. None was repaired, and no transfer from them ended.
- **Cause:** A value's repair looked up its record within 4 MiB of links, on both sides.
- **Fix:** A value more than 2 MiB of links back is requested like a corrupt record, whose search continues over several requests.
- **Cost:** The reply also carries a page of earlier versions.
- **Tests:** `test_old_version_never_repaired`, `a_corrupt_value_far_back_in_its_chain_is_fetched_with_its_link`.
