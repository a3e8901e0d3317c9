# A repair replaced the last intact copy of a value by zeros

- **Found by:** A model that tested the fix of [a corrupt value with a lagging survivor](corrupt-value-with-lagging-survivor.md). No release has the bug.
- **Symptom:** Two replicas remained. The lagging one held values that were corrupt on the other. After the repair, 7 to 15 of those 18 values were lost, in 4 of 5 runs.
- **Cause:** A failed fetch made the lagging replica request the whole state instead of the changes. It accepted the source's zeros for values that it held, and then freed its own copy.
  An ordinary import did the same to the values in the receiver's tail.
- **Fix:** For each value that arrives as zeros, an import searches the held state and tail, and stores that value if it matches the header's hash.
- **Rejected:** Only avoiding the request for the whole state, because a fork or an abandoned ancestor needs it. Refusing the zeros would stall the repair.
- **Cost:** One blocking walk of the held chain per key with a lost value.
- **Tests:** `an_import_keeps_the_held_values_that_its_source_has_lost`, `test_replacing_transfer_drops_intact_value`.
