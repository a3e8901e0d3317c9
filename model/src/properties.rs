//! The invariants that every reachable state must satisfy.

use crate::config::Config;
use crate::quorum::HONEST_QUORUM;
use crate::state::{Commit, Head, OWNER_NODE_COUNT, PARENT, Shard, State};

/// Each shard's certified heads form one log, and the successors start from every put saved in the parent.
pub fn check_saved_writes(config: &Config, state: &State) -> bool {
    let parent = &state.shards[PARENT];
    let is_single_log = |shard: &Shard| {
        let heads = || shard.certified.iter();
        heads().zip(heads().skip(1)).all(|(earlier, later)| shard.is_in_log(earlier, later))
    };
    state.shards.iter().all(is_single_log)
        && state.activated_seal.is_none_or(|seal| {
            list_keys(config)
                .filter_map(|key| find_saved_put(parent, key))
                .all(|put| parent.is_in_log(put, seal))
        })
}

/// No read, in the parent or in a successor, can return a head that lacks a saved put to its key.
pub fn check_read_freshness(config: &Config, state: &State) -> bool {
    list_keys(config).all(|key| {
        let successor = usize::from(key) + 1;
        let is_overwritten = find_saved_put(&state.shards[successor], key).is_some();
        [PARENT, successor].into_iter().all(|shard| {
            let log = &state.shards[shard];
            let saved_put = find_saved_put(log, key);
            let is_stale = |head| {
                shard == PARENT && is_overwritten || saved_put.is_some_and(|put| !log.is_in_log(put, head))
            };
            !log.certified.iter().any(|head| is_stale(head) && config.can_serve(state, shard, head, key))
        })
    })
}

/// Two honest replicas always hold the sealed data. Once a successor certifies a head, two of its own do.
pub fn check_copy_count(config: &Config, state: &State) -> bool {
    let Some(seal) = state.activated_seal else { return true };
    (1..=config.count_successors()).all(|shard| {
        let is_at_seal = state.shards[shard].certified.iter().all(|head| head == seal);
        let holders = state.nodes[OWNER_NODE_COUNT..].iter().filter(|node| {
            let old_member = &node.members[PARENT];
            node.members[shard].has_data
                || is_at_seal
                    && old_member.has_data
                    && state.shards[PARENT].is_in_log(seal, old_member.last_head)
        });
        holders.count() >= HONEST_QUORUM - 1
    })
}

/// Guards against a vacuous pass: a successor saves a put while a replica still joins the parent's quorums.
pub fn has_overlapping_generations(_: &Config, state: &State) -> bool {
    find_saved_put(&state.shards[1], 0).is_some()
        && state.count_replicas(PARENT, |member| member.is_active) > 0
}

fn list_keys(config: &Config) -> std::ops::Range<u8> {
    0..config.count_successors() as u8
}

fn find_saved_put(shard: &Shard, key: u8) -> Option<Head> {
    shard.certified.iter().filter_map(|head| shard.find_last_commit(head, Commit::Put { key })).max()
}
