# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. An entry describes the code of its day,
and a later one can replace it. [The manual](../docs/README.md) describes the current product. The authors, testers and reviewers in these entries are models.

## Writes, reads and failover

| Entry | Decision and result |
|---|---|
| [shard-protocol](shard-protocol.md) | Where the built protocol departs from its starting design, such as a split that keeps its replicas |
| [reconfiguration-model](reconfiguration-model.md) | Splits and moves are model-checked with a liar in each shard |
| [reads](reads.md) | One async client runs on tokio and in the simulator; a vote stays valid for the whole read |
| [read-barrier](read-barrier.md) | Four promises per term and a reader's nonce in a commit: an owner and one replica serve no stale value without a fork |
| [equivocation-detection](equivocation-detection.md) | Replicas compare each other's last heads with their logs, which finds forks of keys that nobody reads |
| [failover-stalls](failover-stalls.md) | Term numbers form eras, so only a resumption ends a fork's stop |
| [lying-replicas](lying-replicas.md) | Sources take turns with an allowance per verified record; a slow liar costs about 1.1 s for a small index |
| [silent-machines](silent-machines.md) | Clients share what they know of silent nodes; a simulated failover fell from about 3 s to 1.7 s |
| [commit-packets](commit-packets.md) | Commits go at once to only three replicas, with a hedge: 12% fewer packets and 21% fewer fsyncs |
| [put-tail](put-tail.md) | Late puts wait for the tick and for throttled machines; ticks stay short up to 65% CPU, and busy replicas get commits in batches |
| [writer-placement](writer-placement.md) | A lab-wide table names each group's writer; groups leave slow machines, and stay after a failover |
| [wrong-clocks](wrong-clocks.md) | Timestamps are monotonic per key, so a write applies at most once under any clocks |

## Repair and loss

| Entry | Decision and result |
|---|---|
| [forced-seals](forced-seals.md) | How a shard continues after its replicas are permanently removed, and when it may have lost writes |
| [possible-loss](possible-loss.md) | The client derives a possible loss from the lineage and refuses the range, so no node can hide one |
| [leases](leases.md) | A replica votes only with a lease, so retired replicas that keep running serve no stale value |
| [retirement-quorum](retirement-quorum.md) | Why no rule on messages stops a retired majority, and when a retirement needs `--without-quorum` |
| [usable-members](usable-members.md) | One count of a shard's members for `status`, `ok-to-stop`, drains and removals |
| [unverified-starts](unverified-starts.md) | Every start compares logs with peers, in place of four heuristics that each missed a rollback |
| [index-copies](index-copies.md) | Only the writer and the standby keep an index; any other is dropped once all five replicas are ahead of it |
| [clones](clones.md) | Of two processes with one key, only the one at the node's address stays active |
| [spot-checks](spot-checks.md) | A secret sample, withheld on every path, exposes a replica that fetches what an audit asks for |

## A node's store

| Entry | Decision and result |
|---|---|
| [storage](storage.md) | A segment log indexed by the Merkle tree, measured against the embedded store fjall |
| [own-store](own-store.md) | A node starts only with its recorded store, because a late mount lost saved writes |
| [older-store-copies](older-store-copies.md) | The node directory records a store's generation and log position, so an older copy never passes for the latest |
| [confirmed-damage](confirmed-damage.md) | An I/O error is damage only if it recurs while the device supplies other data |
| [quarantine](quarantine.md) | Damaged files move to a quarantine, and an entry that does not decode stops the node |
| [damaged-stores](damaged-stores.md) | A store with an unreadable file is replaced, and a quarantine is erased once no shard can need it |
| [record-repair](record-repair.md) | A corrupt header is fetched by its hash, so it no longer costs the node all its shards |
| [disk-reads](disk-reads.md) | Reader threads serve page cache misses; beside cold gets, the put p99 fell from 145–512 ms to 18–23 ms |
| [disk-traffic](disk-traffic.md) | Where the written bytes go; later compaction lowered 13.2 bytes per saved byte to 10.8 at a low rate |

## The tree and signatures

| Entry | Decision and result |
|---|---|
| [tree](tree.md) | A versioned Patricia trie in key order, measured against a Merkle B+tree |
| [tree-updates](tree-updates.md) | A first attempt at twice QMDB's update rate, which missed it for large batches |
| [tree-breadth-first](tree-breadth-first.md) | Breadth-first updates, which met that target |
| [proof-size](proof-size.md) | Counts as coded differences: a point proof among 30 million keys has a mean of 930 bytes |
| [signature-cost](signature-cost.md) | The floor of batch verification; a signature in a batch of 256 fell from 15.8 to 12.1 µs |

## Labs, keys and placement

| Entry | Decision and result |
|---|---|
| [membership](membership.md) | Node lists merge without agreement, and a lab cannot disown a node |
| [ordered-lab-lists](ordered-lab-lists.md) | A quorum of labs reserves each list's version, so no confirmed change is undone |
| [conflicting-node-lists](conflicting-node-lists.md) | A work receipt proves its worker, so a lab with two histories stops no other lab |
| [key-rotation](key-rotation.md) | One key ring distributes all generations of data keys, so a revocation changes no config |
| [confirmed-revocations](confirmed-revocations.md) | A writer checks its membership with three replicas, and a revocation informs four |
| [site-caps](site-caps.md) | At most two members per site, relaxed by the weights at admission |
| [gossip](gossip.md) | Neighbours on hash-ordered rings spread evidence and owners' sizes |
| [background-cost](background-cost.md) | Gossip, probes and ticks only on demand halve an idle node's cost; a new fork causes no query |
| [namespace-grants](namespace-grants.md) | A grant to another lab is a user without permissions, so it inherits every rule of a revocation |
| [rolling-upgrades](rolling-upgrades.md) | Releases only append variants, and sponsors activate a level's formats, so labs upgrade one at a time and can go back |
| [level-6](level-6.md) | Three changed messages became new ones, and the pool id covers the founding level |
| [removed-labs](removed-labs.md) | Each node erases a removed lab's data after a signed period of its own uptime |
| [amendments](amendments.md) | One signed certificate holds all changeable settings; the lease period must not follow it |
| [confirmed-proposals](confirmed-proposals.md) | Nodes vote on the sponsors' decisions, and two labs' confirmations prove the quorum to later verifiers |

## Quotas and overload

| Entry | Decision and result |
|---|---|
| [quotas](quotas.md) | A key's charge includes its headers and tombstones, which bounds a lying owner's use of space |
| [isolation](isolation.md) | Four ways in which one lab could harm another, and the limit that ends each |
| [decoding-bounds](decoding-bounds.md) | Every list and byte string from a peer has a bound, which a test checks over all wire types |
| [overload](overload.md) | Each lab has a share of every event loop iteration, and clients shed their own excess |
| [overload-collapse](overload-collapse.md) | Clients' probes and retries kept a saturated lab saturated; one window per replica group ends that |
| [busy-owner](busy-owner.md) | Seals, index copies and the client's backlog, not the load itself, made the busiest lab fail |
| [needless-moves](needless-moves.md) | The copies after a division saturated all replicas, and now get only spare CPU time; moves of writers are nearly neutral |
| [hot-shard](hot-shard.md) | A congestion window per shard ends the collapse of an overloaded writer |
| [slow-links](slow-links.md) | Timeouts exclude the time in which the link is busy; a get's traffic fell from up to 4.3 times its size to 1.05 |
| [pool-monitoring](pool-monitoring.md) | Only a repeated survey sees a lost quorum; its interval grows with the pool |

## Values, history and files

| Entry | Decision and result |
|---|---|
| [large-values-and-snapshots](large-values-and-snapshots.md) | Large values, removal and snapshots consist of ordinary records |
| [removed-and-stale-reads](removed-and-stale-reads.md) | A removed or stale value of a snapshot never becomes absent or current |
| [inline-limit](inline-limit.md) | Values below 1 MiB stay inline, which is two to three times as fast for one caller |
| [value-distribution](value-distribution.md) | Values reach the replicas through a relay before their commits; the owner sends 1.01 bytes per byte instead of 5 |
| [transfer-ramps](transfer-ramps.md) | Receive windows, ramps and credit, not CPU time, limited large transfers; a namespace check set the p99 of small puts |
| [chunk-reuse](chunk-reuse.md) | A version that extends the current one shares its chunks, and a killed put resumes |
| [chunk-removal](chunk-removal.md) | Chunks are removed only after a saved record that no loss has undone |
| [removals-after-possible-loss](removals-after-possible-loss.md) | A removal that was planned before a possible loss never applies after it |
| [long-histories](long-histories.md) | Skip hashes prove an old version without the later ones |
| [retention-cost](retention-cost.md) | A paced pass with bounded links in flight, fewer checkpoints for expiries, and why head hashes stay |
| [trimming](trimming.md) | An owner-signed trim point frees expired headers, and readers see it |
| [erasure-of-freed-links](erasure-of-freed-links.md) | Freeing a header erases its value first, so a later purge misses nothing |
| [attested-ages](attested-ages.md) | Members attest ages from their uptime, so wrong wall clocks remove nothing early |
| [restore-by-time](restore-by-time.md) | A restoration by time refuses a key unless each version's side of that time is proved |
| [change-feed](change-feed.md) | All five replicas hold a watcher's request; a change arrives in about 100 ms |
| [file-transfers](file-transfers.md) | How `put` and `sync` detect changing files and unmounted disks, and sync their output |

## Jobs

| Entry | Decision and result |
|---|---|
| [work-accounting](work-accounting.md) | Directory nodes schedule without a lock, and one receipt key per task counts it once |
| [sandboxes](sandboxes.md) | WASI and native sandboxes limit a task without privileges |
| [job-determinism](job-determinism.md) | Directory order, times and modes are equal on every worker, so reruns exclude no honest lab |
| [pipelines](pipelines.md) | Files are unpacked after the receipt, and a waiting job pins its inputs once; a pipeline takes 1.5 to 1.8 times its local time |
| [job-result-integrity](job-result-integrity.md) | Each file names its job, a successor pins its predecessors' versions, and a cancellation is an outcome |
| [job-defaults](job-defaults.md) | Remaining files fail a task, an environment runs its own programs, and every output is rerun |
| [task-cost](task-cost.md) | The aim of 1 ms of CPU time per task is out of reach while every lab verifies every receipt |
| [snakemake-equivalence](snakemake-equivalence.md) | A rule gives its local result, or the workflow is refused before it runs |

## Python and S3

| Entry | Decision and result |
|---|---|
| [python-package](python-package.md) | One native operation type serves the blocking and the asyncio client |
| [python-unclosed-files](python-unclosed-files.md) | Only `close` saves a file, because no finalizer can tell whether it is complete |
| [python-exit-status](python-exit-status.md) | A process that loses a file does not exit with 0 |
| [python-caches](python-caches.md) | Each cached read is checked against the pool, and caches that cannot be checked are refused |
| [python-duckdb](python-duckdb.md) | Files that DuckDB opens have a position per thread, which ends its wrong sums |
| [python-replaced-values](python-replaced-values.md) | A read that spans several opens gets one version, or fails |
| [s3-allowlist](s3-allowlist.md) | The gateway refuses every parameter that it does not implement |
| [client-open-files](client-open-files.md) | Clients bound their connections; the gateway keeps slow requests alive and lists directories concurrently |
| [gateway-and-command-speed](gateway-and-command-speed.md) | What limits large transfers through the gateway, its clients included |

## Speed and scale

| Entry | Decision and result |
|---|---|
| [baseline](baseline.md) | The first working version and its figures, against which later speed is measured |
| [main-job-performance](main-job-performance.md) | The CPU floor of each operation of the main job, and each change's gain |
| [client-cost](client-cost.md) | The aim of 100 µs of client CPU time per update was missed; the floor is near 110 µs |
| [one-owner](one-owner.md) | The stalls that one owner with 30 million records met, and their removal |
| [outages](outages.md) | With a tenth of the nodes failing, the tail latency came from their restart |
| [congestion-collapse](congestion-collapse.md) | False datagram losses, floods of evidence and repeated probes kept a busy pool saturated after an outage |
| [cost-of-an-outage](cost-of-an-outage.md) | Where an outage's seals, terms and packets come from, why tallies were slow after it, and the pauses during growth |
| [scaling](scaling.md) | Each bottleneck from 60 to 1,000 machines, and its fix |
| [replica-groups](replica-groups.md) | Shards share their placement and a commit clock, so they share packets, signatures and syncs |
| [ticks](ticks.md) | A node commits all its shards at one tick, and a busy one has one tick in flight |
| [deferred-syncs](deferred-syncs.md) | Members near the writer defer their fsync while distant receipts travel: a quarter fewer fsyncs at the same latency |
| [node-cost](node-cost.md) | Packets and CPU time by cause; profile-guided optimization saves an eighth, and shared votes would save nothing |
| [cpu-per-update](cpu-per-update.md) | The profile on one machine is flat; prefetches, allocator options and earlier ticks gain nothing |
| [range-cost](range-cost.md) | A record cache, and the shortest queue among near replicas, for ranges with values |
| [one-machine](one-machine.md) | Why replica groups were first slower on one machine, and the fixes |
| [one-machine-0.1.0](one-machine-0.1.0.md) | The figures of release 0.1.0: 44,000 updates a second, short of the peak of 50,000 |
| [figures-of-earlier-releases](figures-of-earlier-releases.md) | The figures that the manual had for earlier releases and commits |
| [final-figures](final-figures.md) | The speed work after 6abd8f41 against fc792cd and the first working version, with every run, and what measuring again found |
| [time-at-full-size](time-at-full-size.md) | Where 3,000 nodes spend their time, and what requests wait for |
| [main-job-on-clusters](main-job-on-clusters.md) | What ticks, datagrams and moving writers gain on 60 and 460 servers, and what still sets the tail |
| [cost-of-0.5.0](cost-of-0.5.0.md) | What the safety rules of release 0.5.0 cost: at 15,000 updates a second, no node CPU time and 7% more memory. Inconclusive at 30,000 |
| [cost-of-0.6.0](cost-of-0.6.0.md) | The rules of 0.6.0 cost nothing measurable on one machine, and a cold start no longer refuses |
| [datagrams](datagrams.md) | A reply in a datagram is its own acknowledgement: a quarter fewer packets with a large MTU |
| [read-path](read-path.md) | Reads avoid slow and unconnected replicas, and three redirects refresh all routes of an owner |
| [client-packets](client-packets.md) | Reads are near their floor of eight packets; batched puts and fewer returns to TCP save a quarter of a busy writer's packets |
| [wide-area-benchmark](wide-area-benchmark.md) | A benchmark that emulates a wide-area pool on one machine |

## Tests and structure

| Entry | Decision and result |
|---|---|
| [simulator](simulator.md) | The deterministic simulator, its checkers and the bugs that it found |
| [simulated-node](simulated-node.md) | The node and the simulator run one event loop, with timers on the monotonic clock |
| [promise-check](promise-check.md) | An independent checker of client histories, the promises that it covers and its findings |
| [compatibility](compatibility.md) | Stored pools of each release and pinned wire bytes test upgrades |
| [test-scheduling](test-scheduling.md) | All suites run concurrently within one CPU budget, with seeded pools and pause points |
| [tests-of-open-bugs](tests-of-open-bugs.md) | Which expected failures run in CI, and which only on a quiet machine |
| [replaced-tests](replaced-tests.md) | The tests that releases 0.5.0 and 0.6.0 removed or changed, and what checks each rule now |
| [shard-structure](shard-structure.md) | Roles own their state, so the election, catch-up and reconfiguration rules have unit tests |

## Bugs

[`bugs/`](bugs/) has about 600 short entries, one per bug, each named after its symptom. Most state who found the bug, its symptom, cause,
fix and cost, and its tests. A later design may have replaced the fix. [Known issues](../docs/reference/known-issues.md) lists the bugs that are open.

```sh
ls journal/bugs | grep snapshot                          # by symptom
grep -rl test_upgrade_needs_five_members journal/bugs    # by test
grep -l 'bugs/disjoint-commands' journal/*.md            # the design entries that cite a bug
```
