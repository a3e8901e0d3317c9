//! Fetches the records that the ledger has found corrupt or unreadable from other replicas, and answers their requests.

use std::collections::BTreeMap;

use jesper_store::{ChainLink, MAX_ITEMS_PER_PAGE, PrefetchStep, ReadAccount, ReadTicket, RecordLocation};
use jesper_types::{wire::Record, *};
use rand::seq::IteratorRandom;

use crate::{
    SECOND,
    context::Context,
    message::{LinkMessage, PeerMessage},
    shard::LocalShard,
    work_shares::get_encoded_length,
};

/// After this time, the next damaged link and another source get their turn.
const TURN_DURATION: u64 = SECOND;
const SEARCH_LIFETIME: u64 = 60 * SECOND;
const MAX_SEARCHES_PER_LAB: usize = 32;

#[derive(Default)]
pub(crate) struct LinkRepair {
    turn: Option<Turn>,
    /// By the requester's lab, the most recently used one last.
    searches: BTreeMap<LabId, Vec<Search>>,
}

struct Turn {
    link: ChainLink,
    source: NodeId,
    started_at: Timestamp,
    awaits_reply: bool,
}

struct Search {
    chain: (ShardId, Key),
    cursor: Option<RecordLocation>,
    ticket: Option<ReadTicket>,
    used_at: Timestamp,
}

impl LinkRepair {
    pub fn is_running(&self) -> bool {
        self.turn.is_some()
    }

    pub fn handle_tick(&mut self, context: &mut Context, shards: &BTreeMap<ShardId, LocalShard>) {
        self.searches.retain(|_, searches| {
            searches.last().is_some_and(|search| !context.has_elapsed(search.used_at, SEARCH_LIFETIME))
        });
        self.turn =
            self.turn.take().filter(|turn| !context.has_elapsed(turn.started_at, TURN_DURATION)).or_else(
                || {
                    let link = context.ledger.select_missing_link()?;
                    let mut sources = shards.get(&link.shard_id)?.list_peers(context);
                    sources.retain(|node| !context.is_down(node));
                    let source = sources.into_iter().choose(&mut context.rng)?;
                    Some(Turn { link, source, started_at: context.now, awaits_reply: false })
                },
            );
        if let Some(Turn { link, source, awaits_reply, .. }) = &mut self.turn
            && !std::mem::replace(awaits_reply, true)
        {
            let with_values =
                context.ledger.get_shard(&link.shard_id).is_some_and(|shard| shard.keeps_values());
            let request = LinkMessage::Request { key: link.key.clone(), hash: link.hash, with_values };
            context.send_message(*source, PeerMessage::Link(link.shard_id, request));
        }
    }

    /// Handles a message for the held shard `id`.
    pub fn handle_message(&mut self, context: &mut Context, id: ShardId, from: NodeId, message: LinkMessage) {
        match message {
            LinkMessage::Request { key, hash, with_values } => {
                if context.budgets.transfer.can_start_transfer(&from.lab)
                    && let Some(links) =
                        self.continue_search(context, from.lab, (id, key), &hash, with_values)
                    && !context.peers.withheld_values.contains_records((id, from.lab), &links)
                {
                    context.budgets.transfer.record_page(from.lab, get_encoded_length(&links) as usize, 0);
                    context.send_message(from, PeerMessage::Link(id, LinkMessage::Links(links)));
                }
            }
            LinkMessage::Links(links) if links.is_empty() => {
                self.turn
                    .iter_mut()
                    .filter(|turn| turn.source == from)
                    .for_each(|turn| turn.awaits_reply = false);
            }
            LinkMessage::Links(links) => {
                if context.ledger.cache_header(&links[0].header) {
                    tracing::warn!(shard = ?id, source = ?from, "fetched the header of an unreadable record");
                    self.turn = None;
                }
                if context.ledger.restore_links(&id, links) {
                    tracing::warn!(shard = ?id, source = ?from, "replaced a corrupt record");
                    context.counters.repaired_values += 1;
                    self.turn = None;
                }
            }
        }
    }

    /// Returns `None` if this node cannot read the chain either.
    fn continue_search(
        &mut self,
        context: &mut Context,
        lab: LabId,
        chain: (ShardId, Key),
        hash: &Hash,
        with_values: bool,
    ) -> Option<Vec<Record>> {
        let (searches, ledger) = (self.searches.entry(lab).or_default(), &mut context.ledger);
        let index = searches.iter().position(|search| search.chain == chain);
        if index.is_some_and(|index| ReadTicket::is_pending(&searches[index].ticket)) {
            return Some(Vec::new());
        }
        let mut cursor = index.and_then(|index| searches.remove(index).cursor);
        ledger.begin_deferral();
        let result = ledger.read_links(&chain.0, &chain.1, hash, with_values, &mut cursor);
        if let Some(location) = cursor.filter(|_| result.is_err()) {
            let mut remaining_links = 0..MAX_ITEMS_PER_PAGE;
            ledger.prefetch_chain(location, move |_| {
                remaining_links.next().map_or(PrefetchStep::Stop, |_| PrefetchStep::ReadPredecessor)
            });
        }
        let ticket = ledger.end_deferral(ReadAccount::Transfer(lab), None);
        let links = result.ok().or(ticket.as_ref().map(|_| Vec::new()));
        searches.drain(..searches.len().saturating_sub(MAX_SEARCHES_PER_LAB - 1));
        searches.push(Search { chain, cursor, ticket, used_at: context.now });
        links
    }
}
