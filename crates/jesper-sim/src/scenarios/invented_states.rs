//! A scenario in which a lying owner serves a state that no replica has replayed.

use std::sync::Arc;

use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{FetchReply, Report, TransferTarget},
};
use jesper_store::{MAX_ITEMS_PER_PAGE, TransferItem, TransferPage};
use jesper_tree::{Forest, Leaf, MAX_DEPTH, log::MerkleLog};
use jesper_types::{wire::Record, *};

use super::{Roles, forged_terms::ScriptedOwner, seals::split_first_shard};
use crate::{
    checkers::{CheckResult, ensure},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![serve_invented_ancestor_state];

/// A seal certifies the earlier heads of its term, so a learner needs no receipts for an ancestor's state.
pub fn serve_invented_ancestor_state(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let is_member = |index: &usize| roles.writers.contains(index) || roles.replicas.contains(index);
    let learner =
        (0..simulation.nodes.len()).rfind(|index| !is_member(index)).expect("one lab has no replica");
    simulation.drop_messages_to(&[learner], |message| matches!(message, PeerMessage::Shard(..)));
    split_first_shard(simulation, roles.writers[0])?;
    let shard = simulation.require_put()?.get_saved_write().expect("the put was saved").shard.clone();
    let mut owner = ScriptedOwner::replace_writers(simulation, roles);
    owner.last_head.payload.shard = shard.id;
    simulation.network.diversion = simulation.network.filter.take();
    simulation.run_for(3 * SECOND)?;

    let report = Arc::new(Report { last_head: shard.base().cloned(), ..Report::default() });
    owner.send_message(simulation, learner, ShardMessage::Learn);
    owner.send_message(simulation, learner, ShardMessage::Report(report));
    simulation.run_for(50 * MILLISECOND)?;
    let fetch_id = owner.inbox.take().into_iter().find_map(|(from, message)| match message {
        ShardMessage::Fetch(request) if from == learner => Some(request.id),
        _ => None,
    });
    // A replica's report can arrive first, and the learner then fetches from that replica.
    let Some(id) = fetch_id else { return Ok(()) };
    simulation.statistics.increment("invented ancestor states");
    for reply in create_invented_state(simulation, &shard) {
        owner.send_message(simulation, learner, ShardMessage::Fetched { id, reply });
    }
    simulation.run_for(10 * MILLISECOND)?;
    simulation.check_isolated_nodes(0)?;
    let ledger = simulation.get_core(learner).expect("the learner runs").ledger();
    ensure!(
        ledger.list_metadata(b"ancestor/").is_empty(),
        Authenticity,
        "the learner stored the owner's target"
    );
    Ok(())
}

/// The proved keys are short. The headers' keys, from which recovery builds the tree, exceed its depth limit.
fn create_invented_state(simulation: &mut Simulation, shard: &Shard) -> [FetchReply; 2] {
    let saved = simulation.history[0].get_saved_write().expect("a scenario starts with a put");
    let (mut leaves, mut items) = (Vec::new(), Vec::new());
    for index in 0..MAX_DEPTH + 2 {
        let key = Key::new("a", vec![0; index]).expect("MAX_DEPTH is below the key limit");
        let RecordHeader { author, request_id, .. } = saved.header;
        let delete = Mutation { key, operation: Operation::Delete, author, request_id };
        let header = delete.derive_header(None, Default::default(), 0).expect("a delete is valid");
        let leaf =
            Leaf { digest: header.compute_hash(), byte_count: header.compute_charge(), ..Leaf::default() };
        leaves.push((index.to_be_bytes(), leaf));
        items.push(TransferItem::Link(Record { header, value: None }));
    }
    let (mut forest, end_key) = (Forest::new(), [&leaves[leaves.len() - 1].0[..], &[0]].concat());
    let root = forest.build(leaves).expect("the proved keys are short");
    for (index, start) in [(items.len(), end_key), (0, Vec::new())] {
        let query = Query {
            range: KeyRange { start, end: None },
            changed_since: None,
            include_deleted: true,
            limit: 1024,
        };
        items.insert(index, TransferItem::Proof(forest.prove_with_locations(root, &query).0));
    }
    let base = shard.base().expect("the shard is a successor");
    let head = Head {
        counter: Counter { sequence: 0, ..base.counter },
        kind: HeadKind::Write,
        tree_root: forest.get_root_hash(root),
        log_root: MerkleLog::new().get_root(),
        ..**base
    };
    let head = simulation.pool.get_node_key(&head.signer.node).sign(simulation.verifier.pool(), head);
    let split_key = shard.descriptor.range.end.as_ref().expect("the shard is a left half");
    let target = TransferTarget {
        certified: Arc::new(CertifiedHead { head, receipts: Vec::new() }),
        split_proofs: vec![forest.prove_split(root, split_key)],
    };
    let last_items = items.split_off(MAX_ITEMS_PER_PAGE);
    [(0, items), (1, last_items)].map(|(index, items)| FetchReply::Page {
        index,
        target: target.clone(),
        page: Box::new(TransferPage { items, is_last: index == 1, ..Default::default() }),
    })
}
