# Quotas against a lying owner

## Problem

A review found that quotas and the limits for uncertified commits counted only value bytes. Scripted lying owners
(`scenarios/quotas.rs`, `repair_limits.rs`) confirmed it, and writing them exposed more. Each row was reproduced before its
fix, or with the fix disabled, unless marked.

| One lab could | Fix |
|---|---|
| Store tombstones and empty upload markers without limit | The leaf's byte count is the key's whole charge |
| Append empty commits, or one with so many mutations that its headers take gigabytes | 1 to 1,024 mutations |
| Reset the tail's byte count with a certificate for its oldest commit | The ledger keeps the sum per commit |
| Pad uncertified term starts, which were exempt from the tail limit | They count, with a reserve for failover |
| Start terms without end; each keeps a head in memory | They count in the owner's load on the node |
| Hide a shard's size, by following each certificate with an invalid one that replicas reported | Replicas report settled heads only |
| Keep purged values on disk with a slow state transfer | They count in the load, and the transfer is cancelled |
| Skip the quota by sending commits as replies to fetches (by reading) | Only a tail from another replica is exempt |
| Pad the signatures and certificates that nodes keep unverified to 32 MiB (by reading) | Such lists do not decode |
| Block a repair by requesting first pages, which were not throttled | A debt per lab |
| Cause 40 seals with 40 incarnations, or get approvals for a move that changes nothing | A delay that doubles per slot and lab |
| Fill the tree's depth, so that another namespace's first key fails | A lower limit per namespace |

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the charge lives | A running sum in each header, 8 bytes | A total in the head: a split cannot divide it. `version` times a constant: it misses metadata and expiries |
| Removal above the quota | Prepay two tombstones, and admit whatever does not raise the charge | Exempting deletes of live keys and first purges: with empty values they take a lab to about 2.2 times its quota (calculated) |
| Memory | A weighted limit per owner and node | Charging 16 KB per key to the quota: users would not recognize their usage, and it would not stop an owner that never splits |
| A commit in flight when a tier is lost | A small allowance per node | Refusing it: every purge would queue behind it |
| The count of moves | From the lineage | In memory: a restarted writer would propose moves that the replicas refuse |
| Term heads | Counted, and slowed past the limit | Keeping only the latest: an owner could then fork an old term unnoticed. Refusing them: no failover, so no purge |

## Wrong guesses

- That only liars purge keys that do not exist. Our client did, to test its permission. That purge now has a condition that never holds.
- That values pinned by a transfer could simply count against the owner. Another lab can keep a transfer open, and would
  have blocked an honest owner's writes. A review caught it.

## Usage after a restart

Sizes were soft state. The first fix stored only the owners over their quota, so one just below it could still overshoot.

| Option | Verdict |
|---|---|
| Refuse writes until the sizes have returned | Not built: no node can tell when they have, and every restart would cost seconds of writes |
| Store each certified size with its proof | Not built: about 1 KB per shard of the pool in every checkpoint |
| Store each shard's counter and byte count, and on other nodes the totals | Kept. The proofs still return by gossip, and the counter rejects an older size |
