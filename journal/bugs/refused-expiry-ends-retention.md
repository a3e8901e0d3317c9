# One refused expiry ended a retention pass far above the quota

- **Found by:** a model, by reading.
- **Symptom:** The writer refuses the expiry of a small value there. Each pass stopped at that key, and `gc` at that namespace, so later large versions stayed.
- **Fix:** The pass continues with the other keys. While it frees bytes, it is repeated after 5 s for the refused ones. `gc` continues with the other namespaces.
- **Cost:** Such a pass reads the namespace at least twice.
- **Open:** A model acting as tester found that a pass that ends far above the quota now leaves every due large version
  [listed without chunks](interrupted-gc-leaves-live-version-without-chunks.md), not only those in flight at the first refusal. `gc` omits that namespace from its totals.
  The fix stays, because without it retention can free nothing there.
- **Test:** the scenario `expire_versions_far_above_quota`.
