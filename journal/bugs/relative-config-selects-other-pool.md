# A relative config selected the pool of an earlier working directory

- **Found by:** a model acting as tester.
- **Symptom:** After `chdir`, fsspec read from and wrote to the previous pool.
- **Cause:** fsspec caches instances by their unresolved arguments.
- **Fix:** The path is made absolute before the cache lookup, and `$JESPER_CONFIG` is part of the cache key.
- **Cost:** An existing instance no longer follows a change of `$JESPER_CONFIG`.
- **Tests:** `test_relative_config_selects_other_pool`, `test_an_instance_keeps_the_config_of_its_creation`.
