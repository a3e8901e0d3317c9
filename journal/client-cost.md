# The CPU time of clients and of the generator

## Problem and roofline

The main job has 640 µs of CPU per update for everything, and the clients took 250 µs. The aim was 100 µs. **It was missed.**

An update brings half a read, so 3.1 requests. They spread over 7,200 connections, at 14 a second each, so only a
busy owner's writes share system calls. A request took 16 µs in the kernel on a loaded machine, which makes 50 µs. A lab
reads 400 times a second from 2,040 shards, so most reads bring a new certificate of five signatures at 14 to 17 µs
each, about 40 µs per update with the writers' own. With 17 µs of hashing, the floor is near 110 µs.

## Changes

`run peak --labs 60 --shards 2000 --preload 120000 --value-size 1024 --warmup 3s --rate 20000` on a machine with a load
average of 40 to 110. Separate runs differ by 10% or more there. "In one run" means that half of the threads or nodes
had the change, under `uniform`, and that their shares of one profile were compared.

| Change | Effect | Kept |
|---|---|---|
| One thread per lab, listings on the control connection, a certificate hashed once instead of three times, 1 ms polls, and all labs sharing routes and heads (measured only together) | 250 to 189 µs | all but the shared heads |
| A proved absence no longer passes through `anyhow`, which captured a backtrace | 189 to 176 µs, within the noise | yes |
| Signatures and heads cached per lab. The old generator shared signatures between all 60 labs, which real labs cannot | about 70 µs more | yes |
| Poll interval of a sixteenth of the latency instead of 1 ms | 3.5% less, in one run | yes |
| Stacks of freed blocks in front of mimalloc (`experiments/allocator-cache`) | clients 10% less, nodes 2.5% less, in one run | no: jemalloc does the same without our own unsafe code |
| Huge pages for the whole heap | 184 against 176 µs | no |

Three alternating runs gave 259, 256 and 255 µs before and 265, 256 and 257 µs after, with jemalloc. The gains thus
only paid for verification per lab. On a quiet machine an earlier build took 281, 202 and 215 µs per saved update
at 20,000, 40,000 and 50,000 a second.

The profile is flat: kernel 26%, signatures 16%, the client's own code 10%, allocation 10%, tokio 7%, hashing 7%, TLS and
links 7%. Where it was annotated, the time was in loads: each reply resumes a task whose state has left the CPU's cache.

## The first seconds

Their p99 was about 1 s at 20,000 and at 40,000 updates a second, also with every connection open, so cold TLS
handshakes were not the main cause. The warm-up ran at a third of the rate, the pool then idled while the generator sampled
120 nodes in turn, the nodes stopped batching, and the load tripled at once. The warm-up now ramps to the full rate and
runs into the measurement: the first second's put p99 at 20,000 a second is 170 to 230 ms. That measures the steady
state. A real step from idle to the peak still costs about two slow seconds.

## Set-up

The preload fills one shard after another, in blocks of 64 records, so its commits are large: 120,000 records take 1.6 s
instead of 4.6 s. It is not sorted by key, because that would give the trees better locality than grown ones have. One
client makes all reads of the presplit, on 120 connections instead of 7,200. The checker runs owners in parallel.
