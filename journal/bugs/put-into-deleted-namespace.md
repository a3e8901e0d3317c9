# A put left a live key in a deleted namespace

- **Found by:** A model acting as tester.
- **Symptom:** `namespace delete` and a running `put` both succeeded, and no listing or snapshot covered the key.
- **Cause:** No write spans the settings and the keys, and neither side checked the other after its own write.
- **Fix:** A namespace exists while it has a live key, whatever its record says. The deletion lists the keys again after its write, and
  reverts itself if it finds one.
- **Cost:** One listing per deleted namespace in `namespace list`. No format change.
- **Rejected:** Refusing a deletion while an upload is open lets one killed put block it for a day. A writer that undoes its own put can
  hide a confirmed value of the same key.
- **Tests:** `test_put_into_deleted_namespace`, `a_write_that_overlaps_a_deletion_keeps_its_namespace`.
