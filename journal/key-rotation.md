# Replacing data keys, and keeping revocations

## Problem

The lab data key was derived once from the first root key and copied into every config, so a revoked user or a stolen node could
decrypt all future values. Revocation was omission from the node list: two offline changes in an old copy of the lab directory
gave a higher version that listed the key again. Signed formats could not change, and configs are on machines that the lab's
administrator cannot reach. The sizes below are computed from the encoding; no option was timed.

## Distributing new keys

| Option | Result |
|---|---|
| Rewrite every config | Each revocation stops every user and node until someone copies a file |
| Records in the lab's tree | A member of another lab can publish an offline revocation but cannot write them, and they need a quorum |
| One membership update per generation | 100 revocations with 100 members take 840 KB, which every command verifies |
| One key ring with all generations (chosen) | The same lab takes 15 KB. Each namespace that a scope names adds 32 bytes per generation |
| A hash chain, so that the newest key yields the older ones | A namespace's chain cannot also be derived from the lab's chain |

The first design numbered the generations. Two copies of a lab directory would then derive the same key, and the old copy would
encrypt it for the user whom the other had revoked. Ids are random instead.

A new envelope version was rejected, because 0.1.0 reads an unknown envelope as a shared value and would return the ciphertext.
The id is in the salt, where 0.1.0 fails the key commitment. That leaves 64 random bits per key name; a repeated salt only
gives two versions one record key, and nonces stay random.

Clients do not poll. The writer refuses a replaced generation, and the client fetches the ring and encrypts again under the same
request id. An upload keeps the generation with which it began: its chunks are already stored, so failing it protects little.

Two wrong guesses:

- A client that knows a generation can decrypt it. A user who is added later starts with a `pool.updates` whose ring has no grant
  for it, and three tests failed. Such a ring is now dropped when the config is loaded.
- Every header arrives in a page, so the page read can fetch a missing ring. Snapshots and proof files hold headers too.

## Outdated lab directories

The ring's set of revoked keys only grows, which holds however a list reaches the pool. It cannot cover revocations made by 0.1.0,
nor users and addresses that an old list would drop. `lab.toml` therefore also lists its ancestors, and `pool publish` requires the
pool's list among them. That check asks the pool from the lab's first list on, because a client in the lab directory already holds
the unpublished one.

## Replaced root keys

A replaced key can sign a second successor, and both chains verify.

| Option | Result |
|---|---|
| The longest chain, or the lowest hash | The thief chooses both |
| Commit to the next key in advance | Existing labs have no commitment, and the next key would be in the same `root.toml` |
| Sponsors sign each rotation | Verifiable offline, but an urgent rotation would wait for other labs' administrators |
| The root key that most responding labs report (chosen) | Six more requests, only when a node list or ring has changed |
