# The deterministic simulator and what it found

## Problem

The node core was written in one piece and had never run. Failover, seals, state transfer and fork recovery interact in
more ways than scripted tests reach, and a failure on real processes cannot be replayed. `docs/testing.md` describes the
simulator; this entry has the decisions and the bugs.

## Decisions

- **No linearizability search.** A key's version chain fixes the order of its writes, so each call maps to one position
  and the check compares positions. The same chains give the exact expected content of every range page.
- **A liar is a production core with rewritten output** that also signs any vote. The shipped code holds no lying behaviour.
- **Each seed uses a random subset of the faults**, and its own latencies and limits.
- **Scenarios beside random seeds.** With one rule disabled, 200 random seeds expose a safety violation for 14 of the 20
  rules. The other six need a script:

| Disabled rule | Failing seeds of 200 | Scenario that exposes it |
|---|---|---|
| `read-quorum` | 200 | |
| `deduplicate-requests` | 158 | |
| `verify-head-signature` | 105 | |
| `honor-promise` | 104 | |
| `verify-work-receipts` | 89 | |
| `fsync-before-receipt` | 67 | |
| `watermark` | 58 | |
| `match-proved-entries` | 34 | |
| `four-receipts` | 16 | `save_with_three_members` |
| `compare-heads` | 15 | `fork_saved_commit` |
| `fsync-before-promise` | 13 | |
| `validate-term-start` | 10 | `start_term_without_promises` |
| `new-incarnation` | 10 | `return_with_empty_disk` |
| `fresh-term-nonce` | 1 | `restore_writer_from_backup` |
| `adopt-highest-head` | 10, stalls only | `hide_write_from_three_replicas` |
| `signer-continues-term` | 3, stalls only | `certify_seal_in_two_terms` |
| `four-promises` | 0 | `hide_write_from_three_replicas` |
| `owner-vote`, `owner-read-vote` | 0 | `use_deposed_writer` |
| `seal-covers-keys` | 0 | `read_from_replaced_replicas` |

## Bugs found

None lost a saved write or gave a wrong answer within the trust model; those rules had been model-checked. They were
permanent stalls, missing copies and missed evidence. At first 33 of 400 seeds failed. Seeds refer to the code of that time.

| Seed | Cause | Fix |
|---|---|---|
| 8 | A disk formatted under a slow clock got an incarnation below the announced one, so the node could never rejoin | Take a higher one, with a random step |
| 58 | Three replicas and the signer remained, but the owner's vote needed a node that was gone. No forced seal was allowed | Allow it whenever fewer than four replicas remain |
| 73 | A running writer never campaigned, so it never forced a seal after three replicas were retired | Stop the writer when too few members remain |
| 86 | After another node resumed a forked shard, the preferred writer refused writes forever | It probes and follows while stopped |
| `retire_four_replicas` | The candidate's index was ahead of every remaining replica, and the values were gone | Drop the index and adopt the replicas' highest head |
| `retire_four_replicas` | That fix made the node take its own old receipt for proof of a rollback | Ignore that proof while forcing a seal or resuming |
| `retire_three_replicas` | A lagging replica asked the writer for values, which it does not keep; this cost a second | Choose sources that hold values |
| 4625, 6938 | An exclusion needed three members, the writer included, but its plan needed three replicas. That blocked every other move | Count only replicas' complaints |
| 8427 | With six labs, a node that failed an audit and lost its disk had no substitute | Without a spare lab, reuse it |
| 21835 | A fork with three branches of different lengths could not be resumed | Promises list their branch; adopt the last head with three holders |
| 25970 | **P5:** a new term truncated one side of a fork before any node compared it | Keep discarded heads for 30 s and compare them |
| 124945 | **P5:** both holders discarded their heads and were then replaced, so they sent them only to new replicas | Also send them to the replicas of the head's own shard |
| 6281 | A new replica reported its copy before its fsync and lost power. Its peers saw agreement and never probed again | Report a shard only once a restart would find it |
| 36081 | Two forms of evidence with one id stopped different successors on different nodes | A fork stops every shard that either head covers |
| 86001 | A writer continued a forked term in a successor, which blocked resuming | Stop it |
| 86517 | A resume request succeeded on a node whose later term had never been accepted | Decide by the certified head |
| 44920 | A bit flip in the writer's uncertified tail left commits that no replica could fetch | New incarnation, then drop the copy |

Found by reading while fixing these: a forced seal above an existing seal could give a shard two sets of successors (it
now only certifies the first seal), and one liar could abort every slow campaign by claiming a higher promise.

A fix changes the random stream, so a passing replay is weak evidence by itself. The evidence is the next full run.
The first run of 100,000 seeds had six failures; the last had none. The next 40,000 seeds then found one more bug
(124945), so rarer ones probably remain.

## Failures that were first excluded

These three were at first removed from the fault schedule or the convergence check, which was a mistake: each had a fix.
`forced-seals.md` has the fixes, and the simulator has none of the exclusions any more.

- **Seed 93396.** A power loss dropped the unsynced marker after the last batch, and a bit flip in that batch then passed
  for a torn write. I thought that telling them apart needed a second fsync; recovery now repairs the bit from the checksum.
- **Seed 21647.** All three holders of a seal lost their disks before the other replicas copied the sealed state.
- **Seeds 477, 992.** A fork split the replicas two against two, and the fifth was gone.

## What random liars missed

The random liar flips a bit, or drops or replays a message. It never makes a field large and never repeats a request.
Reading the code found seven defects that need just that; each scenario failed 3 of 3 seeds before its fix.

| One liar | Effect | Fix |
|---|---|---|
| An owner splits at a key of 40 KiB | Evidence exceeds 64 KiB, so no fork yields any | A split key has the limit of a tree key |
| A replica pads its promise to 32 MiB | The term start exceeds a frame | Candidates ignore promises above 256 KiB |
| A source sends empty pages | The failover never ends | Each page but the last must be full |
| An outside lab opens 12 transfers per replica | No candidate can copy the index | 4 transfers per lab and shard |
| An audited replica requests a recheck of itself | It selects the audited record | That request is ignored |
| An owner invents incarnations | A replica's vote grows without limit | 256 candidates per certified term |
| An owner proposes to exclude invented nodes | A replica pings each forever | Only listed nodes are accepted |

Extreme integers in 3.5 million packets (5,000 runs) caused no panic in the product.

## Wrong guesses

- Seeds first cost 480 ms. I suspected hashing; the client's manual environment reported an expired timer, so the
  simulator polled every microsecond. Fixing that alone gave 127 ms.
- After that the profile was flat (BLAKE3 17%, allocation about 10%). mimalloc, no debug assertions, and a mean fault phase
  of 6.5 s instead of 9.8 s gave about 70 ms together; they were not timed separately. The goal of 30 ms was missed.
- The liar first also corrupted messages about its own lab's shards, and stalled them with huge term numbers. An owner can
  always stall its own shard, so that was no finding.
- A history read of a forked shard looked like a lost write. The client had labelled it stale, as designed; the checker
  now allows that label only there and for `allow_stale`.

## Large pools

`--nodes-per-lab` scales shards and calls with the pool. From 300 to 3,000 nodes, messages per node did not grow when idle,
under load or in an outage, and the median node's peers grew by about a third to a half. One cost grows: when every owner
splits at once, the busiest node's message rate rose sixfold and its peers fourfold. The likely cause is that every
directory node receives every succession; I did not confirm it.

## Forged term openings

The lying owner used to start terms only without promises, so 100,000 seeds missed an attack with real ones. It now collects
promises and signs a random term start or forced seal. With the rule against that attack disabled (`validate-branch`), 18 of 500
seeds fail. With it, 14 of 173 such openings were valid and accepted, and none removed a saved write.

A later run of 40,000 seeds found one stall (330579). A resuming candidate needed another writer's promise, fetched that
writer's unsaved head, truncated it again to the selected branch, and repeated. Tracing it showed a worse case that my own change had
opened: after a fork of an unreached term, an ordinary failover selected a branch too, so one lying replica could make it drop a saved write.
