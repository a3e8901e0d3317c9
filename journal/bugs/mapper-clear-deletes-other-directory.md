# A mapper of `run[1]` read and deleted `run1`

- **Found by:** a model acting as tester.
- **Symptom:** `clear()` of an empty mapper deleted another directory.
- **Cause:** `FSMap` passes keys to `cat` and `rm`, which expand patterns.
- **Fix:** Both take a mapper's paths literally. They recognize the caller, because `fsspec.get_mapper` would bypass a subclass.
- **Cost:** It inspects the call stack.
- **Tests:** `test_the_keys_of_mappers_and_arrays_are_not_patterns`.
