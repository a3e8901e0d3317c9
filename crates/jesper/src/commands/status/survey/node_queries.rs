//! Asks nodes for their reports. Connections stay open for later queries, as far as the limit on open files allows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, stream};
use jesper_client::RecordClient;
use jesper_types::status::NodeStatus;
use jesper_types::{Membership, NodeId};

use super::connect;
use crate::context::Context;

/// For the survey's other connections.
const RESERVED_FILE_COUNT: u64 = 512;
const MIN_CONNECTION_COUNT: u64 = 100;
/// More handshakes at once would use up the timeout on one core.
const MAX_CONCURRENT_QUERIES: usize = 1000;

pub type NodeStatuses = BTreeMap<NodeId, jesper_client::Result<NodeStatus>>;

pub struct NodeQueries<'a> {
    context: &'a Context,
    membership: Arc<Membership>,
    max_connection_count: usize,
    client: RecordClient,
    connected_nodes: BTreeSet<NodeId>,
}

impl<'a> NodeQueries<'a> {
    pub fn new(context: &'a Context, membership: Arc<Membership>) -> Result<Self> {
        let file_count = rlimit::increase_nofile_limit(u64::MAX)?;
        let max_connection_count =
            file_count.saturating_sub(RESERVED_FILE_COUNT).max(MIN_CONNECTION_COUNT) as usize;
        let client = create_client(context, &membership)?;
        Ok(Self { context, membership, max_connection_count, client, connected_nodes: BTreeSet::new() })
    }

    pub async fn query_nodes(&mut self, nodes: BTreeSet<NodeId>) -> Result<NodeStatuses> {
        let mut statuses = BTreeMap::new();
        for batch in Vec::from_iter(nodes).chunks(self.max_connection_count) {
            self.connected_nodes.extend(batch);
            if self.connected_nodes.len() > self.max_connection_count {
                // Dropping a client closes its connections.
                self.client = create_client(self.context, &self.membership)?;
                self.connected_nodes = batch.iter().copied().collect();
            }
            let queries =
                stream::iter(batch).map(async |&node| (node, self.client.get_node_status(node).await));
            statuses.extend(queries.buffer_unordered(MAX_CONCURRENT_QUERIES).collect::<Vec<_>>().await);
        }
        Ok(statuses)
    }
}

fn create_client(context: &Context, membership: &Membership) -> Result<RecordClient> {
    let client = connect(context)?;
    client.apply_membership_updates(
        &membership.list_missing_updates(&client.get_membership().compute_digest()),
    );
    Ok(client)
}
