//! Refuses what depends on the state of a range that may have lost saved writes, and lets its owner accept the loss.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use jesper_types::{
    Counter, Hash, Key, KeyRange, NodeId, Operation, PossibleLoss, QUORUM_SIZE, Query, RECEIPTS_NAMESPACE,
    RecordHeader, SNAPSHOTS_NAMESPACE, Shard, ShardId, Timestamp, awaits_acceptance, list_possible_losses,
    wire::{Condition, Content, MAX_PROBED_WRITERS, Refusal, Request, Response, WriteRequest},
};

use super::{
    Consistency, Environment, ProvedPage, RecordClient,
    exchange::{Event, Exchange},
    read::Read,
    view::Route,
};
use crate::{Error, NodeOutcome, Result, Violation};

/// While the replicas and the last known writer form no quorum, further nodes of the owner are asked at this interval.
const OWNER_VOTE_DELAY_US: u64 = 500_000;
/// After this time without a reply, other nodes are asked whether the shard has moved.
const DISCOVERY_DELAY_US: u64 = 500_000;

impl<E: Environment> RecordClient<E> {
    /// Returns the possible losses in the lineages of `shards`. A loss is accepted only if it is in all of them.
    pub fn list_possible_losses(&self, shards: &[Arc<Shard>]) -> Vec<PossibleLoss> {
        let mut losses = BTreeMap::<_, PossibleLoss>::new();
        for loss in shards.iter().flat_map(|shard| list_possible_losses(&self.get_lineage(&shard.id))) {
            losses
                .entry(loss.get_id())
                .and_modify(|known| known.is_accepted &= loss.is_accepted)
                .or_insert(loss);
        }
        losses.into_values().collect()
    }

    /// Returns the shard of this lab's `key` once four members know no seal of it. It needs no `read` permission.
    ///
    /// A loss of three replicas leaves no such quorum. After a loss of two and the writer, a quorum includes all three
    /// replicas that certify the forced seal. So any node of the owner can be the fourth member.
    pub(crate) async fn confirm_current_shard(&self, key: &Key) -> Result<ShardId> {
        self.collect_votes(key.as_bytes(), |shard, range| Request::SavedFreshness { shard, range }).await
    }

    /// Returns the shard of this lab's tree key `key` once four members have answered `build_request` with a vote.
    async fn collect_votes(
        &self,
        key: &[u8],
        build_request: fn(ShardId, KeyRange) -> Request,
    ) -> Result<ShardId> {
        let mut deadline = self.compute_deadline();
        loop {
            let route = self.find_route(self.lab(), key).await?;
            let mut exchange = Exchange::new(self, &route, key, deadline);
            if wait_for_quorum(&mut exchange, build_request(route.shard.id, KeyRange::point(key))).await? {
                return Ok(route.shard.id);
            }
            deadline = exchange.deadline;
        }
    }

    /// Returns the ranges that may have lost a write that shard `id` has confirmed, also after an acceptance. It asks
    /// no quorum, so the result is complete only for the shards that [`Self::confirm_current_shard`] has returned.
    pub(crate) async fn list_ranges_with_later_loss(&self, id: ShardId) -> Result<Vec<KeyRange>> {
        // Another client can have received the confirmation. Without the lineage, no range is known to be intact.
        let Some(shard) = self.view().get_shard(&id) else { return Ok(vec![KeyRange::full()]) };
        self.fetch_descendants(&shard).await?;
        let (owner, range) = (&shard.descriptor.owner, &shard.descriptor.range);
        let shards = self.view().read_directory(|directory| directory.list_shards(owner, range));
        let known_loss = self.find_last_loss(&id);
        let affected = shards.iter().filter(|current| self.find_last_loss(&current.id) != known_loss);
        Ok(affected.map(|current| current.descriptor.range.clone()).collect())
    }

    /// Returns the hash of the seal of the last possible loss in the lineage of shard `id`.
    pub(crate) fn find_last_loss(&self, id: &ShardId) -> Option<Hash> {
        let loss = list_possible_losses(&self.get_lineage(id)).pop();
        loss.map(|loss| loss.succession.certificate.head().batch_root)
    }

    /// As [`Self::find_last_loss`], for the latest known shard of this lab's `key`. It sends no request.
    pub(crate) fn find_known_loss(&self, key: &Key) -> Option<Hash> {
        self.find_last_loss(&self.find_known_shard(self.lab(), key)?.id)
    }

    /// Returns the shard that committed `header`: shard `id`, which holds it, or an ancestor.
    pub(crate) fn find_committing_shard(&self, id: ShardId, header: &RecordHeader) -> ShardId {
        let mut successions = self.get_lineage(&id).into_iter();
        let seal =
            successions.find(|succession| succession.certificate.head().counter >= header.counter.commit);
        seal.map_or(id, |succession| succession.parent())
    }

    /// Returns the ids of the accepted losses in `range` of this client's lab, as of the last read of that range.
    pub(crate) fn list_accepted_loss_ids(&self, range: &KeyRange) -> Vec<ShardId> {
        let shards = self.view().read_directory(|directory| directory.list_shards(&self.lab(), range));
        let losses = shards.iter().flat_map(|shard| list_possible_losses(&self.get_lineage(&shard.id)));
        losses.filter(|loss| loss.is_accepted).map(|loss| loss.get_id()).collect()
    }

    /// Has this client's lab sign its acceptance of the loss `loss_id`, from [`Error::PossibleLoss`], and of all
    /// earlier losses in that range. The remaining state then counts as current for every client. A part of the
    /// range with a later loss is left unchanged. It needs the admin permission.
    pub async fn accept_loss(&self, loss_id: ShardId) -> Result<()> {
        self.list_shards(self.lab(), &KeyRange::full()).await?;
        let is_sealed_shard_of_lab =
            |shard: &Arc<Shard>| shard.descriptor.owner == self.lab() && self.view().is_sealed(&loss_id);
        let sealed = self.view().get_shard(&loss_id).filter(is_sealed_shard_of_lab).ok_or_else(|| {
            Error::InvalidArgument(format!("{loss_id} is not the id of a possible loss of this client's lab"))
        })?;
        while let Some(shard) = self.find_unaccepted_descendant(&sealed) {
            // The answer is a redirect, so the acceptance counts only once this client has verified it.
            let result = self.call_owner(&shard, Request::AcceptLoss { shard: shard.id }).await;
            if !self.view().is_sealed(&shard.id) {
                return result.and(Err(Violation::UnexpectedResponse.into()));
            }
        }
        Ok(())
    }

    /// Fails if `page`, which may have been read without a quorum, is from a range with an unaccepted loss.
    pub fn require_no_loss(&self, page: &ProvedPage) -> Result<()> {
        page.unaccepted_loss.as_ref().map_or(Ok(()), |loss| Err(self.create_loss_error(loss)))
    }

    /// Fails if a lost write can make `page` a wrong answer to a read of `content`, unless it is labelled stale.
    pub(super) fn check_read_after_loss(&self, page: &ProvedPage, content: Content) -> Result<()> {
        let Some(loss) = page.unaccepted_loss.as_ref().filter(|_| !page.is_stale) else { return Ok(()) };
        // Versions after the seal reuse the lost numbers, so only the latest version is independent of the loss.
        let names_version =
            matches!(content, Content::History { range, .. } if range.min_version != u64::MAX);
        let is_exempt = !names_version
            && page.query.range == KeyRange::point(&page.query.range.start)
            && page.records.last().is_some_and(|oldest| loss.precedes_version(&oldest.header))
            && !page.lacks_links();
        if is_exempt { Ok(()) } else { Err(self.create_loss_error(loss)) }
    }

    /// Fails if a lost write can change the outcome of `request`. The request names its shard, so it never
    /// applies after a seal that this check has not seen.
    pub(super) async fn check_write_after_loss(
        &self,
        loss: &PossibleLoss,
        request: &WriteRequest,
        deadline: Timestamp,
    ) -> Result<()> {
        if matches!(request.operation, Operation::Expire { .. } | Operation::Trim(_)) {
            return Err(self.create_loss_error(loss));
        }
        let is_write_once = matches!(request.key.namespace(), RECEIPTS_NAMESPACE | SNAPSHOTS_NAMESPACE);
        if request.condition == Condition::Always && !is_write_once {
            return Ok(());
        }
        let read = Read {
            owner: self.lab(),
            query: Query::point(request.key.as_bytes()),
            content: Content::Headers,
            consistency: Consistency::Fresh,
            min_counter: Counter::default(),
        };
        self.read_page(&read, deadline).await.map(drop)
    }

    /// Replaces `error` by the route's unaccepted loss if that explains it: the session has seen a lost head.
    pub(super) fn attribute_to_loss(&self, route: &Route, error: Error) -> Error {
        let is_divergence = |violation: &Violation| matches!(violation, Violation::DivergentHead { .. });
        match (&route.unaccepted_loss, &error) {
            (Some(loss), Error::Verification(answers)) if answers.list_violations().any(is_divergence) => {
                self.create_loss_error(loss)
            }
            _ => error,
        }
    }

    fn find_unaccepted_descendant(&self, sealed: &Shard) -> Option<Arc<Shard>> {
        self.view().read_directory(|directory| {
            let mut shards =
                directory.list_shards(&sealed.descriptor.owner, &sealed.descriptor.range).into_iter();
            shards.find(|shard| awaits_acceptance(&directory.get_lineage(&shard.id), sealed.id))
        })
    }

    fn create_loss_error(&self, loss: &PossibleLoss) -> Error {
        let owner = self.get_membership().get_lab_name(&loss.succession.seal.successors[0].owner);
        Error::PossibleLoss { owner, loss_id: loss.get_id() }
    }
}

impl RecordClient {
    /// Succeeds once four members vote on this lab's tree key `key`, and fails with [`Error::Forked`] if a fork stops
    /// them. It needs no `read` permission. Unlike a read, it does not show that any member holds the shard's data.
    pub async fn check_votes(&self, key: &[u8]) -> Result<()> {
        // The members refuse the votes for a key outside the client's scope, which would look like an outage.
        self.refresh_membership().await?;
        let membership = self.get_membership();
        membership
            .authenticate(self.lab(), self.environment().public_key())
            .and_then(|principal| membership.authorize_vote(&principal, &self.lab(), &KeyRange::point(key)))
            .map_err(|error| Error::PermissionDenied(error.to_string()))?;
        let result = self.collect_votes(key, |shard, range| Request::Freshness { shard, range }).await;
        if let Err(Error::Unavailable(answers) | Error::Verification(answers)) = &result {
            for (_, answer) in &answers.0 {
                if let NodeOutcome::Refused(Refusal::Forked(evidence)) = answer {
                    return Err(Error::Forked(evidence.clone()));
                }
            }
        }
        result.map(drop)
    }
}

/// Returns true once four members have answered `request` with a vote, or false if the shard of `exchange` has successors.
async fn wait_for_quorum<E: Environment>(
    exchange: &mut Exchange<'_, E, u32>,
    request: Request,
) -> Result<bool> {
    let (route, now) = (exchange.route, exchange.now);
    let descriptor = &route.shard.descriptor;
    let mut send_times = BTreeMap::from(descriptor.replicas.map(|replica| (replica.node, now)));
    for (round, nodes) in (1..).zip(exchange.membership.list_writers(descriptor).chunks(MAX_PROBED_WRITERS)) {
        send_times.extend(nodes.iter().map(|&node| (node, now + round * OWNER_VOTE_DELAY_US)));
    }
    send_times.extend(route.last_writer.lock().map(|(node, _)| (node, now)));
    // Each node's last answer, with its number of failures.
    let mut answers = BTreeMap::<NodeId, (NodeOutcome, u32)>::new();
    // `None` stands for the owner, whose nodes share one vote.
    let mut voter_indexes = BTreeSet::new();
    while voter_indexes.len() < QUORUM_SIZE {
        send_times.retain(|&node, &mut time| {
            if time <= exchange.now {
                let failure_count = answers.entry(node).or_insert((NodeOutcome::NoReply, 0)).1;
                exchange.send_request(node, request.clone(), failure_count);
            }
            time > exchange.now
        });
        let wake_at = send_times.values().copied().fold(exchange.now + DISCOVERY_DELAY_US, Ord::min);
        let (call, result) = match exchange.wait_for_event(wake_at).await {
            Event::Reply(call, result) => (call, result),
            Event::Wake => {
                exchange.start_discovery();
                continue;
            }
            Event::Sealed => return Ok(false),
            Event::Deadline => {
                let answers = answers.into_iter().map(|(node, (answer, _))| (node, answer));
                return Err(exchange.name_answers(answers).into_error());
            }
        };
        let index = descriptor.replicas.iter().position(|replica| replica.node == call.node);
        let answer = match result {
            Ok(Response::Freshness(vote))
                if index.is_some_and(|index| descriptor.replicas[index].incarnation != vote.incarnation) =>
            {
                NodeOutcome::Refused(Refusal::Unavailable("the node has replaced its disk".into()))
            }
            Ok(Response::Freshness(_)) => NodeOutcome::Voted,
            Ok(_) => Violation::UnexpectedResponse.into(),
            Err(answer) => answer,
        };
        if matches!(answer, NodeOutcome::Voted) {
            voter_indexes.insert(index);
        } else {
            send_times.insert(call.node, exchange.compute_retry_time(call.purpose, &answer));
        }
        answers.insert(call.node, (answer, call.purpose + 1));
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use jesper_types::{GeneratedPool, PoolSettings, SecretKey};

    use super::*;

    #[tokio::test]
    async fn a_write_to_an_unknown_shard_can_be_lost_in_any_range() {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let records =
            RecordClient::new(pool.membership.clone(), pool.labs[0].id, &SecretKey::from_seed([2; 32]));
        assert_eq!(
            records.list_ranges_with_later_loss(ShardId::default()).await.unwrap(),
            [KeyRange::full()]
        );
    }
}
