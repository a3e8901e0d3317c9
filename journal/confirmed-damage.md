# When an I/O error counts as damage

**Problem.** Four bugs of 0.5.0 took a transient `EIO` for lost bytes, and then made the loss real: by [a quarantine](bugs/open-error-discards-store.md),
[a relocation](bugs/purge-skipped-after-open-error.md), [filler](bugs/device-outage-counts-as-corruption.md) or [an empty stripe](bugs/parity-lost-after-read-error.md).
An earlier fix confirmed the errors of one function, while its callers still classified by the error number.

| Option | Result |
|---|---|
| Repeat a failed `open` a few times | Not built. A path failover lasts seconds, and the core thread cannot wait for that |
| Ignore errors of parity files, which are optional | Not built. Parity can hold the only intact copy of a last batch or a checkpoint, so a start would discard repairable data |
| Classify by type | Chosen. The confirming read returns filler or its own error type, and `is_confirmed_damage` accepts no error number |

**Testing the device.** Evicting the page cache leaves dirty pages, and holes and preallocated space read without a device. The test therefore uses `O_DIRECT` and needs
a byte that is not zero. `cachestat` needs Linux 6.5, and would not recognize a hole. Refusing all files of one block would have ended the repair of `identity` from its parity,
so another file decides for those.

**Evidence.** A test disk fails each call of an operation in turn, in bursts of 1, 2, 4, 9 and all later calls. All nine tests on it fail with 0.5.0's store, three of them for cases that no tester had reported.

**Not distinguishable.** Errors that last, and that hit only some blocks of a file while the device answers, equal bad sectors.
