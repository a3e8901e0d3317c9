# Conflicting node lists blocked another lab's forced seal (K30, partly open)

- **Found by:** a model, by reading, and reproduced on real processes.
- **Symptom:** a lab showed the owner one new node and the other labs another. After the loss of three disks, the owner's range stayed unavailable.
- **Cause:** the owner named that node as a witness or a new replica, and the other members rejected the seal.
- **Fix:** given evidence of the conflict, the owner selects nodes that this lab has added since its entry last. No rule of verification changes.
- **Cost:** without a spare lab in the placement, the seal keeps a removed replica, which an ordinary repair must replace.
- **Open:** if only the owner's list retires a replica, the others still require its receipt. The test of that case fails with this fix. Accepting the owner's list would
  let a replaced root key retire running replicas. By reading, the seal also fails if the two lists' weights give different placements.
- **Tests:** `test_conflicting_lists_block_forced_seal`, and `test_conflicting_retirement_blocks_forced_seal`, which is expected to fail.
