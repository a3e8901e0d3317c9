# The redesigned main job on separate machines

## The questions

Ticks, datagrams, quieter gossip and writers that leave slow machines were each measured in the simulator and on emulated machines. Neither has real tunnels, hosts that withhold
CPU time, or 3,000 processes. So:

1. On 60 real one-core servers, how far do they raise the rate at which every owner meets 250 ms, against the code before them on the same machines?
2. On 3,000 nodes, which owners still fail at 50,000 and 100,000 updates/s and why, does an overloaded lab recover, and what does the outage cost?
