# Further known limits of jobs and tiers

A model examined these by reading the code and running the named tests.

| Report | Result |
|---|---|
| A ring of more than `min_requesters` labs earns tiers with empty tasks | No fix is possible. Programs and outputs are private, so its receipts cannot be told from those of labs that work for each other. `ring_of_min_requesters_labs_earns_no_tier` covers smaller rings |
| `run_attempt` times out in an outage that outlasts the client's timeout | No fix is possible while the chosen lab is unreachable. It retries until that timeout and bypasses silent nodes: `attempts_outlast_an_outage_of_the_worker_lab`, `attempts_bypass_a_paused_requester_node_and_worker_node`. The recovery time on many machines was not measured again |
| The test of unreadable shards selects one of up to 20 pools | No bug. It selects by placement before any fault, and never by outcome |
| Three job measurements are ignored tests | No bug. `job_matches_a_local_run_while_nodes_are_killed`, `counts_are_exact_after_a_retry_storm_in_an_outage` and the recount tests cover their subjects |
| The tracing of native tasks has never run on AArch64 | Still untested |
