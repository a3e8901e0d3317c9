# Rolling upgrades

## The problem

The wire version changed in every release, and versions had to be equal. A model that upgraded eight labs of 0.4.1 one at a time found that the first three saved
none of their puts, and could not go back. Computed for 60 labs, the first six could write 0.3% of their shards. No lab would go first.

## Options

All were weighed by reading. The chosen design adds one comparison to a send.

| Question | Options | Choice |
|---|---|---|
| Encoding | Two codecs; protobuf; borsh with appended variants | Appended variants. The pinned samples of each supported level must still decode to the same fields |
| Negotiation | TLS ALPN, which 0.4 nodes would tolerate; the hello | The hello, because 0.5.0 needs a stop anyway. It states the highest and the lowest level, and later fields are ignored. Datagrams belong to a connection, so they need nothing |
| Frames are queued before the peer's hello arrives | Hold them for a round trip; send them | Send them. The receiver counts and drops what it cannot decode |
| Should every undecodable frame be dropped? | Always; only from a later level | Only from a later level. Otherwise a bug within one release would be silent |
| How the core knows what a peer understands | A table of the peers' levels; the pool's active level | The active level. Any message may be lost already, so an optional one needs no knowledge, and a required one waits for the activation. The core has no new state per peer |
| When formats start | Per shard, once its members have upgraded; for the whole pool | For the pool. Every lab verifies seals and membership changes, and a per-shard level would constrain placement |
| Where the level is signed | A field of the amendment; its own decision | Its own. An amendment can lose against another one, and a level must never go down. It merges by maximum, so it needs no reservation and voids no other proposal |
| How a store refuses the earlier release | Rewrite `identity` at the activation; a metadata entry | The entry. `identity` shares its temporary file with the checkpoint thread, and would need an fsync of its own before the first new entry. The log's order gives that for free |
| A node that lacks the active level | Keeps running; exits | Exits. It would drop commits that it cannot decode, and still answer probes, so nothing would replace it |
| A client that lacks it | Refused; served | Served. Laptops upgrade last, and most answers have no new format |

A majority of sponsors can stop every node by activating a level that does not exist. They can already remove every lab. Against mistakes, a binary signs and publishes only its own level.

## The proof

A second build of the workspace would take minutes of CI, and a patch for it would decay. A debug binary instead acts as the next release if `JESPER_TEST_NEXT_LEVEL` is set.
It then has a further variant of `PeerMessage` and of the log's `Event`, whose decoders fail in every other process. The price is those two dead tags in a release build.

`tests/promises/test_upgrade.py` restarts 14 nodes lab by lab under load from clients of both levels, takes one back, activates the level and checks the history, in 20 to 27 s.
No record operation was refused in seven runs on a busy machine. The test fails if the new entry is written before the activation, because the node cannot go back,
and if an unknown message closes its connection. It does not show a build with a raised `RELEASE_LEVEL`, nor a new signed format.
