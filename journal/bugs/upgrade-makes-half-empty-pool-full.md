# An upgrade made a half-empty pool full

- **Found by** a model acting as tester: nodes that 0.2.0 had filled to 44% with small records refused all puts after the upgrade, also after a purge.
- **Cause:** [the space for removals](purge-fills-file-system.md) was set aside at once for keys that had been admitted without it.
- **Fix:** at the upgrade, that space takes at most half of the free space. The store records the rest as unreserved, and each later start lowers it as far as the same rule allows.
- **Rejected:** capping the reservation on all nodes, which would let removals exceed the limit again.
- **Cost:** on such a node, removing all keys can exceed the limit by the unreserved amount, as in 0.2.0. A purged key still reserves one tombstone. A crash within the first start, between the new format version and this entry, leaves everything reserved.
- **Test:** `an_upgraded_store_keeps_half_of_its_free_space_for_values`. The tester's script, which needs the program of 0.2.0, passes.
