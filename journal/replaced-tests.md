# Replaced tests

A test that demands an old rule must give way to one as strict for the new rule. For release 0.5.0, we compared the names of the test functions at `fc792cd` with those at `6abd8f41`:
70 of about 1,600 are gone. That comparison does not see a changed body, so the second table lists those that the authors and reviewers, all models, reported.

## Removed or renamed in 0.5.0

| Commit | The rule that changed | Tests | Checked now by |
|---|---|---|---|
| `70076de6` | [Every start is unverified](unverified-starts.md), and a node uses only [its own store](own-store.md) | The five of `store_mount.rs` and `store_origin.rs`, three of `recovery.rs` about the mark, three of `test_pre_upgrade_images_lose_write.py`, `an_empty_or_damaged_data_directory_gets_a_higher_incarnation`, `test_corrupt_last_sector_after_crash_costs_incarnation`, `test_damage_beyond_parity_quarantines_node` | `test_missing_mounts.py`, `an_empty_directory_is_refused_also_without_a_record`, the two `..._gives_no_wrong_answer` tests, and the remaining tests of `old_disks/` |
| `76370eef`, `f087f675` | A term needs four replicas, and another lab's read a [barrier](read-barrier.md) | `three_replicas_have_a_quorum_only_with_the_last_writer`, two model tests, and the expected failures `test_three_replicas_finish_no_failover` and `test_resumed_fork_stalls_at_split`, whose refusals are now accepted costs | `test_three_replicas_open_no_first_term`, `test_other_lab_reads_with_three_replicas`, and the models `two_liars` and `full_replicas` |
| `fe474326` | A quorum of labs reserves each version of a list, so ties are not merged | `two_labs_publish_a_forced_removal`, the two `the_merge_of_a_tie_...` tests, `a_revocation_that_a_quorum_holds_is_repeated_without_a_new_generation` | `a_list_that_arrives_late_replaces_no_confirmed_change`, `retirements_restore_the_quorum_after_most_labs_are_destroyed`, and the model `lab_lists` |
| `2f341d8a` | Only `close` or a clean `with` saves a Python file | 14 tests of dropped and unclosed files | `test_a_dropped_file_is_not_saved`, `test_an_exit_saves_no_unclosed_file` and their neighbours |
| `32dfa44d` | A cached read is checked against the pool | 18 tests of invalidating copies, and of a cache's own transaction | `test_a_read_sees_the_changes_of_other_clients`, `test_an_outage_is_refused_although_a_copy_exists` and their neighbours |
| `28ece893` | A task works in `/output` | `task_reads_only_its_mounts_and_writes_only_tmp` | `native_sandbox.rs`, with `file_in_the_working_directory_fails_the_task_unless_it_is_discarded` |
| `8120c4aa`, `e9fd452a` | Two bugs became conditions of the guarantees | `test_manifest_reaches_intact_shard_after_chunk_loss`, `receipt_for_another_lab_settles_batch` | `accept_loss_lists_the_retained_versions_that_lack_a_chunk`, `receipt_for_another_lab_settles_batch_and_counts_once` |
| `8fd5fc04` | Large values have byte credit in place of windows | One test each of `chunk_windows.rs`, `overload.rs` and `writes.rs` | `values_wait_in_order_for_the_granted_credit_which_expires`, `large_value_times_out_only_after_its_writer_reports_no_further_progress` |
| `a7622e36` | The write window follows a latency target | Three of `write_window.rs` | Its present tests, and the scenarios in `capacity.rs` |
| `c2fbd2df`, `0d58b6ea`, `6b30ab89` | One [tick](ticks.md) per node, on a monotonic clock | One test each of `commit_clock.rs`, `commit_pacer.rs` and `inbox.rs` | The tests of `commit_clock.rs`, and the scenarios in `ticks.rs` |
| `890deb11`, `3e31d03b`, `3447eb4f`, `1c19fb6d` | Reads probe avoided replicas, TLS keys are renewed, gossip is quieter, and the cache holds records | `fresh_read_asks_exactly_four_members_in_one_round_trip`, `stops_encrypting_at_the_limit_of_the_key`, `idle_node_sends_at_most_three_messages_a_second_at_any_pool_size`, `holds_a_bounded_number_of_complete_receipts_until_they_expire` | The tests that those commits added in the same crates |

## Changed expectations in 0.5.0

| Test | Change | Second reader |
|---|---|---|
| The campaign tests of `old_disks/` | Up to 15 attempts to reach the trigger | Yes |
| `test_new_incarnation_keeps_purged_value` | Waits 150 s for the quarantine's erasure | Yes |
| The simulator's `check_minimal_quorums` | Excuses a shard without a majority for its leases | Yes |
| `excess_writes...`, `base_latency`, the diagnosis of a stall, the tick and collection scenarios, `locate` | Bounds and steps of the new rules | Yes |
| `queued_chunks_follow...` | Follows byte credit | No |
| `test_interrupted_iterator_skips_batch` | Sends SIGINT only while the iterator runs | No |
| `mass_outage.rs` | Barrier reads meet their target at p95, with a wider bound at p99 | Yes |
| `slow_down_writer_machine` | The machine is 75 instead of 60 times slower, and must be saturated. At 60, 2 of 48 seeds miss the 10 s | Yes |
| The simulator's availability check | It sees every replica's promises, and excuses a failover whose prepares a partition has delayed | Yes |
| `share_syncs_in_writers_site`, `defer_commits_to_busy_replica`, `directory_node_announces_...`, `only_fast_transfers_grow...`, `split_first_shard`, the tests of the sequencer and the write window | Two deferred replicas, announced seals, faster windows and longer loss timeouts | Yes |
| `test_verification_deadlocks_on_credit` | It requires progress every 30 s, and no longer a total of 130 s | Yes |
| `collectors_keep_every_retained_value_under_random_faults` | It searches up to 300 seeds, not 60, for an aborted upload | No |

## Changed in 0.6.0

The authors listed their changes. A second reader, a model that had not made the change, compared each with `6abd8f41` and asked whether the old test was wrong and the new one as strict.

| Test | Change | Second reader |
|---|---|---|
| `test_fork_by_the_writer_is_caught_although_its_only_holder_is_killed` | It kills the holder only after another node has the evidence. It could kill the only copy of a head, which no promise covers | Weaker. The scenario `stop_holder_of_rejected_head` was added for that reason |
| Two tests of `node_store.rs` | A replacement before the first start takes a new incarnation. The kept one was the bug | Accepted |
| `old_disks/`, `multiple_faults/`, `test_restored_backups_convict_nobody`, the promise tests' machines, the restored pool of `watch.rs` | They remove or restore `store-position`, so that they still reach the peers' detection | Accepted |
| `keep_quarantine_without_fifth_copy` | The same faults now require the erasure. Two new scenarios require that a quarantine is kept | Accepted |
| `a_dropped_shard_triggers_a_checkpoint_only_if_it_frees_enough` | Any dropped value causes a checkpoint | Accepted |
| `patterns_follow_rsync` | It follows rsync's real matches | Accepted, stricter |
| `test_upgrade.py`, the version test of `proofs.rs` | Each level or version is one higher | Accepted |
| The unit tests of `membership_check.rs` | Only an answer to a request counts. The old test pinned the faulty rule | Accepted |
| `test_repeated_revocation_reverts_confirmed_nodes` | Its set-up revocation exits with 4 | Accepted |
| `hide_write_after_fork_of_unreached_term`, `exhaust_gossip_requests` | Their filters know the membership check | Accepted |
| `departures.rs`, `test_outdated_nodes_spread_removal_by_replaced_keys`, two scenarios of erasure | The sponsors sign `--without-quorum`, and certificates have the format of level 6 | Accepted, stricter |
| `test_replaced_root_keys.py`, `test_join_publishes_sponsor_rotation` | They pass `--force` to a rotation during an outage | Accepted |
| `pool/tests.rs`, `pool/sites/tests.rs` | Six tests run on a pool of level 5 | Accepted. Gap: the convergence of amendments in any order has unit tests only at level 5 |
| Two tests of `test_snakemake.py` | The script is executable, as the local executor requires, and a real job returns the undeclared file | Accepted: no assertion changed |
| `test_dropped_files.py`, `test_deferred_python_writes.py`, Python's `conftest.py` | A program that drops a file exits with 1. The test process resets that status | Accepted, stricter |
| Three cases of `test_filesystem_compatibility.py` | A `close` after an exception in the `with` block saves nothing | Accepted. One case was documented behaviour, so the changelog lists the break |
| `test_open_versions_of_different_sizes_are_refused` | It replaces the value once, not at each open | Accepted |
| `test_a_text_file_repeats_its_failures`, a test of S3's `test_snapshots.py` | A purged value and a deleted snapshot are not reported as absent | Accepted, stricter |
| `retirements_restore_the_quorum_after_most_labs_are_destroyed`, `test_rebooted_survivors_stall_forced_seal` | They pass `--without-quorum`, and the first asserts the refusal without it | Accepted |
| `a_repeated_revocation_needs_a_quorum_of_labs_but_a_retirement_does_not` | It passes `--without-quorum` | The flag is right, but the test no longer covers a retirement without it during an outage |
| `test_index_fetch_livelock` | Its set-up requires 36,000 missing records, not 40,000, which [late splits](bugs/index-test-misses-its-trigger.md) prevented | Accepted: a copied shard is still rejected, and the bug showed in 4 of 20 runs |
