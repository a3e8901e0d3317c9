# Fixtures, wire pins and upgrades

Release 0.1.0 had golden bytes for single structures, but no test opened a whole pool that an earlier binary had written.

## Fixtures

| Question | Options | Choice |
|---|---|---|
| Node addresses are signed into the pool, and tests run concurrently | Sign new node lists before the start, which changes what is tested. A network namespace, which needs privileges. A fixed address | A fixed address in 127.0.0.0/16, which development pools never select. A bound port is the lock between processes, and the kernel releases it after a crash |
| Retention periods and fork penalties end while the fixture must not change | Assert nothing about them, or fake the clock in every test | The fixture was written with the clock three years in the past, so each run already is a run years later. Its manifest omits tiers and the one version that can still expire |
| Size | 128 MB as files: eight reserves of 8 MiB, and five copies of each chunk | One xz archive with a 64 MiB dictionary has 1.3 MB, of which 1 MiB is the one encrypted chunk |
| What the manifest holds | Hashes of recorded output | Values are the patterns that the script wrote. Listings, histories and verifier results are the old binary's JSON, which later output must contain |

A forced seal has a pool of its own, because three replaced disks affect nearly every shard of a small pool.

Reading everything back does not show that each disk opened: a node that discards its disk copies the data from its peers. The
test therefore also checks every node's incarnation.

A wrong guess: five of the script's first six runs waited in vain for a repair, which looked like a fault of 0.1.0. The script had
taken the absence of `/proc/PID/exe` for the end of a killed node. Other threads still held the lock on `node.pid`, so `dev up`
did not restart it.

## Wire bytes

Hand-written samples would miss each new variant. The test instead gives every decoder a reader that invents its input, tries each
value of each tag, and keeps a sample if its `Debug` output has a new name. That yields about 200 samples in 0.5 s. Each line also has a
hash of that output, because swapping two fields of one type changes no byte. The price is that a rename changes the file too.

## Upgrade

Code for two wire versions would have doubled every changed message, so versions refuse each other and a pool upgrades stopped.
In a node-by-node upgrade of 16 nodes with a grace period of 5 s, all 192 saved values were readable afterwards. Old clients of 7 of 8 labs
could write until half of the nodes were upgraded, and new clients of all 8 from the 14th node on. The worst steps served 4 labs.
