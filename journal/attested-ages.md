# Attested ages

## Problem

Collectors compared a record's timestamp with their own wall clock. Both can be wrong:

- With two nodes one year fast, a version that was seconds old was purged under a 30-day retention.
- A delete that was written under slow clocks shortened the period by their error.
- The upload collector took a late head timestamp as proof that a delayed manifest would be refused. That stopped being
  true when request ids ceased to expire for good, which the recovery from wrong clocks requires.

## Options

| Option | Result |
|---|---|
| The median of the members' wall clocks | Rejected: one wrong time server shifts all of them |
| A receive time with each record on each replica | Rejected: 8 bytes and a clock reading per put, and a changed record format |
| The collector accumulates time in a record of the owner | Rejected: each update is a header that is never freed, and nothing ages while the owner is offline |
| Each member samples its certified counter against its uptime | Chosen. A put costs nothing, and a pass costs six small requests and one read per shard with candidates |

Only the last one was built.

## Details and wrong guesses

**Own observations do not suffice.** A new replica has seen nothing, so each move would restart the period, and a
seven-year period would never end on hardware that is replaced every five. A node therefore adopts the ages that three replicas
report. With `--disable adopt-ages`, the scenario that replaces every node misses its expiry in 20 of 20 seeds. With
`--disable age-quorum`, one report or answer counts, and two liars remove a version early in 20 of 20.

**Downsampling.** A sample is dropped when its neighbours are closer than 1/32 of their age. Ten years of hourly commits
followed by six hours of one per second leave fewer than 1,000 samples of 32 bytes. An idle shard adds none.

**Counters, not sequences.** A forced seal can reuse sequence numbers in a higher term, so a sample holds the whole counter, and
a successor drops the samples above its base.

**An age cannot stop a delayed manifest**, because a client can pause for any time.

| Option | Result |
|---|---|
| Never collect a closed upload | Leaks its chunks, and an unfinished snapshot would suspend retention for ever |
| Make every manifest conditional on the key's latest link | One more read per large put, and small puts to the same key can starve it |
| The collector uses up the manifest's request id with a write that changes no value | Chosen. It costs uploads nothing. A key that was never written gets a tombstone |

With `--disable cancel-manifest`, the delayed manifest becomes a current value without chunks in 15 of 20 seeds.
Writers refuse an id from the future, so such an upload waits for that time. Accepting it would give all later records of the
shard a wrong time.

**The simulator found a leak.** In 8 of its first 200 runs, chunks remained that no value needed. A chunk can arrive after the
aborted marker is purged, which then took only the idle timeout of 4 s. The marker now stays for at least ten minutes, and an
uploader that finds its upload aborted purges its chunks. The checker was also too strict: it counted the second copy of a
chunk that was sent again to another stripe, which is removed with its value.

**The object layer in the simulator.** A type parameter on `Client`, `Upload`, `Object` and `Snapshot` would have changed every
file of the layer. `NetEnvironment` instead delegates to a `ManualEnvironment`, for one predictable branch per call, and each
simulated client has a tokio runtime without drivers. With `--disable attest-age`, which restores the comparison of
timestamps, 10 of 20 random runs remove a retained value.
