# Datagrams instead of TCP's acknowledgements

## The problem

On 3,000 nodes a packet costs about 72 µs outside the nodes, and an update took 24 to 29. A packet count on 24 emulated machines found 7.0 bare TCP
acknowledgements among 24.1 packets per update. A client talks to about 2,500 nodes, a few times a second each, and a replica group commits at most every 80 ms. Linux
delays an acknowledgement by 40 ms, so the last message of nearly every exchange gets a packet of its own.

**The limit** is two packets per exchange instead of three: eight per read, and 20 per commit of a group, counted at both ends.

## Options

| Option | Result |
|---|---|
| `TCP_QUICKACK` off and the largest `TCP_DELACK_MAX_US` (`experiments/tcp-acknowledgements`) | Segments per exchange at intervals of 20, 80 and 300 ms: 2.2, 3.1 and 3.1 without the options, and 2.0, 3.0 and 3.0 with them. The second option only lowers the limit of 200 ms |
| QUIC | It acknowledges responses too, and an earlier measurement gave 80 against 28 µs per exchange. Not built |
| Datagrams only for votes, which are safe to lose | An estimated 1.5 of the 7 packets. Each caller would have to handle loss. Not built |
| **Datagrams below the frames, with TCP for repairs** | Chosen. No caller changes, and it covers votes, pages, writes, commits, receipts and gossip |

[The manual](../docs/internals/transport.md) has the rules. Three of them keep the design small:

- **A reply needs no acknowledgement.** It carries the acknowledgement for which its receiver's timer waits, so its loss expires that timer. The
  transport therefore needs no knowledge of requests: a receipt answers a commit in the same way.
- **TCP never waits for a datagram.** A write to TCP first repeats the unacknowledged datagrams. The receiver then needs no buffer for the stream, and a blocked
  UDP path is only a loss that lasts.
- **TCP is the congestion control.** Datagrams get its initial window and no more. A busy or lossy connection returns to TCP, where few acknowledgements are bare anyway.

## Results

`benchmarks/wide_area.py --servers 8 --labs 8 --nodes-per-server 6 --rate 100`, for 15 s, on eight cores of a busy machine. "Before" is b2f8aabb. Each run's joint check found no violation in 53,188 operations.

| Network | Packets per update, before | After | Put p99, ms | Get p99, ms | Range p99, ms |
|---|---|---|---|---|---|
| MTU 60,000 | 22.1, 23.3 | **17.0, 17.0** | 182, 155 to 161, 161 | 167, 165 to 167, 169 | 176, 172 to 210, 176 |
| MTU 1,500 | 56.7 | 53.7 | 151 to 149 | 174 to 172 | 245 to 241 |
| MTU 1,500 and 0.5% loss | 57.2 | 57.5 | 186 to 198 | 278 to 253 | 557 to 397 |

With the large MTU of the scale runs, **packets fall by a quarter**: the nodes sent 7.2 datagrams and made 0.75 writes to TCP per update, and had no fallback. With an MTU of 1,500, a value of 2 KiB
needs TCP, most packets are its segments, and the gain is 5% or, with loss, none. Splitting a write into several datagrams was not tried.

Together with one commit tick per node and the other changes up to 0726a485, one run with the large MTU took 13.4 packets and 2,125 µs per update. Its put, get and range p99 were 196, 169 and 182 ms.

The nodes' CPU time per update was 2,615 to 3,251 µs before and 2,871 to 3,156 µs after, which the busy host does not resolve. On loopback, with the changes of [read-path](read-path.md), there is no gain:

| Alternating runs of the main job | Before | After |
|---|---|---|
| 16 labs, 1,200 updates a second, eight cores: CPU µs per update, nodes + clients | 2,089 + 462, 1,774 + 394, 1,799 + 378 | 2,144 + 451, 1,727 + 365, 1,755 + 390 |
| 60 labs, 15,000 a second, 32 cores with a busy host: the same | 1,142 + 424, 1,138 + 430, 1,160 + 419 | 889 + 358, 1,125 + 419, 1,049 + 404 |
| There: put p99, ms | 106, 91, 90 | **250, 137, 252** |

In two of the three large runs, commits held 3 updates instead of 2, so the nodes had probably begun to sleep between iterations. That costs latency and saves CPU time. They do so when the machine is 50 to 80% busy, and this load
is at about 75%. Whether the datagrams or the host tipped them is not known. The small runs' put p99 was 182, 410 and 332 ms before, and 145, 500 and 426 ms after.

## Wrong guesses and pitfalls

- A datagram could at first overtake the resend that preceded it. The receiver then took its next datagram for a reply, although the sender had stopped its timer, so that datagram's loss went
  unnoticed. This was found by reading. A resend now takes one byte of the offsets.
- The end of a TCP stream can overtake the last datagram, which for a stopping writer is its handover. A connection therefore reads the UDP socket once more before it closes.
- The task that reads the socket only wakes the connections. A node that had slept between iterations would have run before them, and handled their input one iteration later.
- Tests that partitioned nodes by TCP port no longer did so. Their rules now match both protocols. `scripts/scale/peers.py` still sees only TCP, and now counts too few active pairs.

## Key renewal

A connection used to end after 2^24 records, or at most 256 GiB. TLS's own key update needs rustls's buffered or unbuffered connection, which the record layer replaces, and only the former has the exporter that the
datagrams need. Both ends instead derive the next key from an exported secret when their record counts reach that limit, which needs no message.

## Review

A model that did not write this reviewed it: the sequencer, the keys and nonces, revocation, the buffer limits and the tests' firewall rules. It found no bug. The sequencer's random test read datagrams
before the stream, unlike a connection, and never blocked a writer; it now covers both orders and blocked writers, and passes. One cost follows from reading and was not measured: all labs share the socket's buffer, so one sender's flood can
cost the others' connections a loss timeout per probe.

The suspected rise of the put p99 did not recur on a quiet machine with 32 cores. These are alternating runs, without LTO, of
`benchmarks/main_job.py target/release/jesper-bench --rates 15000 --seconds 10 --warmup 12s --preload 60000`. The later commit also has the node's tick and other changes.

| | b2f8aabb | dd285b49 |
|---|---|---|
| Put p50 / p99, ms | 37 / 154, 50 / 150, 32 / 90 | 37 / 128, 36 / 123, 28 / 79 |
| Get p99, ms | 38, 37, 21 | 29, 33, 25 |
| Task p50 / p99, ms | 38 / 126, 40 / 137, 34 / 82 | **66 / 160, 70 / 174, 65 / 154** |
| CPU µs per update, nodes + clients | 1,171 + 425, 1,152 + 421, 1,150 + 423 | 1,162 + 414, 1,159 + 420, 1,147 + 434 |
| Memory of all nodes, GB | 6.3, 6.3, 6.2 | **6.7, 6.9, 6.8** |

The tasks probably wait for the longer batches of work receipts. The memory's cause was not examined.
