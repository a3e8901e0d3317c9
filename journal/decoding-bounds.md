# Decoding bounds

## The problem

At 0.5.0, 13 of over 100 lists and byte strings in messages had a bound. Each had been added after a find, and a tester found three more:
[reports](bugs/padded-reports-exhaust-node-memory.md), [certificates](bugs/unsigned-certificates-exhaust-node-memory.md) and [proof files](bugs/padded-proof-file-aborts-verifier.md).

## Options

| Option | Result |
|---|---|
| Count a message's memory in the allocator, or its reads in the decoder | Not built. The first costs every allocation of a node. The second does not separate honest input: a status has many one-byte fields |
| The exact limit on each field | Not built. The same decoders read the store and forwarded items. Nodes hold evidence with ranges of 63 KB, so a bound of one key would stop them at their next start |
| Reject certificates without a signature while decoding | Not built. One signature has 108 bytes and allocates a map node of about 1.3 KB, so the ratio only falls from 17 to 12 |
| A few classes of bounds by count or by encoded size, at least as high as any release's validation | Chosen. A size limit on a signed value covers all lists inside it, and matches how nodes already validated it |

A bound alone does not limit what a node keeps: 64 KiB for each of 16,384 shards is 1 GiB. The table of reports and the queues therefore have their own limits.

The first bound on a range's ends was 64 KiB. An S3 user's `start-after` can be longer, and would have closed the connections that all of the gateway's users share.
The decoder now admits 2 MiB, and the node refuses a read with more than 8 KiB.

Bounds of 2 MiB on a promise, 8 MiB on a term start and 64 KiB on a log state's promises failed three simulator scenarios, whose liars pad those to reach the later checks.
The first two may now fill a frame, because a node checks their size before it keeps them. A log state has at most 4,096 promises.

## The test

`decoding_bounds.rs` takes the samples that pin the wire format, raises each length past a frame and repeats the item. The decoder must fail with a limit, and the longest accepted
list must take at most 128 MiB. Its first run found two lists without a bound in `Confirmation`, and seven whose bound exceeded a frame. With those fixed, it showed a tally of 32 MiB that took 247 MB.

## What remains

It pads one list at a time. By estimate, a list of 10 MiB of key rings with many tiny grants takes about 13 times its size while a node decodes it and until it is scheduled.
