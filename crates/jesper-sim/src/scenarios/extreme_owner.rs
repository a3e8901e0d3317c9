//! Scenarios in which a lying owner sends well-formed messages with extreme fields.

use std::sync::Arc;

use jesper_protocol::ShardMessage;
use jesper_types::{status::SuspicionReason, *};

use super::{Roles, forged_terms::ScriptedOwner};
use crate::{
    checkers::{CheckResult, ensure},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    fork_after_split_at_long_key,
    prepare_with_invented_incarnations,
    propose_to_exclude_invented_nodes,
];

/// Evidence holds two descriptors, which would then exceed its size limit.
const LONG_SPLIT_KEY_BYTES: usize = 40 << 10;
const INVENTED_MEMBER_COUNT: u64 = 600;

/// A fork must yield evidence whatever key the owner has tried to split the shard at.
pub fn fork_after_split_at_long_key(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let owner = ScriptedOwner::replace_writers(simulation, roles);
    let (last, parent) = (owner.last_head.clone(), get_first_descriptor(simulation));
    let plan =
        SealPlan { shard: last.shard, is_split: true, replicas: parent.replicas, excluded: Vec::new() };
    let mut approvals = Vec::new();
    for to in roles.replicas {
        owner.send_message(simulation, to, ShardMessage::Propose(Box::new(plan.clone())));
        simulation.run_for(50 * MILLISECOND)?;
        approvals.extend(owner.inbox.take().into_iter().filter_map(|(_, message)| match message {
            ShardMessage::Approve(approval) => Some(approval),
            _ => None,
        }));
    }
    ensure!(approvals.len() == REPLICA_COUNT, Convergence, "a replica did not approve the split");

    let process = simulation.nodes[roles.replicas[0]].process.as_mut().expect("the replica runs");
    let ledger = process.core.ledger_mut();
    let counter = Counter { sequence: last.counter.sequence + 1, ..last.counter };
    let split_key = vec![b'm'; LONG_SPLIT_KEY_BYTES];
    let ranges = [
        KeyRange { start: Vec::new(), end: Some(split_key.clone()) },
        KeyRange { start: split_key, end: None },
    ];
    let successors = Vec::from_iter(ranges.into_iter().zip(parent.slot.split()).map(|(range, slot)| {
        let tree_root = ledger.compute_restricted_root(&last.shard, &range);
        Descriptor {
            range,
            slot,
            origin: Some(Origin { parent: last.shard, counter, tree_root }),
            ..parent.clone()
        }
    }));
    let body = CommitBody::Seal(Seal { successors, excluded: Vec::new(), approvals, forced: None });
    let staged = ledger
        .stage_commit(&last.shard, counter.term, last.signer, last.timestamp, &body)
        .expect("a seal has no mutations");
    let head = staged.head.clone();
    ledger.discard_staged(staged);
    let head = simulation.nodes[roles.writers[0]].key.sign(simulation.verifier.pool(), head);
    let message = ShardMessage::Append {
        commit: Arc::new(Commit { head, body }),
        certificate: None,
        sync_delays: Default::default(),
    };
    roles.replicas.into_iter().for_each(|to| owner.send_message(simulation, to, message.clone()));
    simulation.run_for(20 * SECOND)?;
    let target = simulation.list_targets().swap_remove(0);
    simulation.fork_future_commit(&target)
}

/// A replica stores one term per candidate, and the owner can invent any number of incarnations.
pub fn prepare_with_invented_incarnations(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let owner = ScriptedOwner::replace_writers(simulation, roles);
    for incarnation in 1..=INVENTED_MEMBER_COUNT {
        let term = Term { number: owner.last_head.counter.term.number + incarnation, nonce: 0 };
        owner.send_message(simulation, roles.replicas[0], ShardMessage::Prepare { term, incarnation });
    }
    simulation.run_for(SECOND)?;
    let replies = owner.inbox.take();
    let count = replies.iter().filter(|(_, reply)| matches!(reply, ShardMessage::Promise(_))).count() as u64;
    ensure!(
        (1..INVENTED_MEMBER_COUNT / 2).contains(&count),
        Robustness,
        "a replica stored {count} candidates"
    );
    Ok(())
}

/// A node that does not exist never answers, so a probe of it would never end.
pub fn propose_to_exclude_invented_nodes(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let owner = ScriptedOwner::replace_writers(simulation, roles);
    let (shard, descriptor) = (owner.last_head.shard, get_first_descriptor(simulation));
    for index in 0..INVENTED_MEMBER_COUNT {
        let key = SecretKey::from_seed(hash_value(&index.to_le_bytes())).public_key();
        let excluded = vec![(NodeId { lab: descriptor.owner, key }, SuspicionReason::Unreachable)];
        let plan = SealPlan { shard, is_split: false, replicas: descriptor.replicas, excluded };
        owner.send_message(simulation, roles.replicas[0], ShardMessage::Propose(Box::new(plan)));
    }
    simulation.run_for(10 * SECOND)?;
    let earlier_count = simulation.nodes[roles.replicas[0]].sent_message_count;
    simulation.run_for(10 * SECOND)?;
    let count = simulation.nodes[roles.replicas[0]].sent_message_count - earlier_count;
    ensure!(count < INVENTED_MEMBER_COUNT, Robustness, "an idle replica sent {count} messages in 10 s");
    Ok(())
}

fn get_first_descriptor(simulation: &Simulation) -> Descriptor {
    let lab = simulation.membership.get_lab(&simulation.pool.labs[0].id);
    lab.expect("lab 0 is a founder").first_descriptor.clone()
}
