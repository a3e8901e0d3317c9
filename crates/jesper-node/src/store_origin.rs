//! Ties a store to its node's key.

use std::path::Path;

use jesper_protocol::Core;
use jesper_store::Ledger;
use jesper_types::{NodeId, encode};

use crate::NodeError;

const METADATA_KEY: &[u8] = b"origin";

/// Fails if another node has used the store in `directory`. Otherwise records that `node` uses it.
pub fn check_origin(ledger: &mut Ledger, node: NodeId, directory: &Path) -> Result<(), NodeError> {
    let origin = encode(&node);
    let stored = ledger.get_metadata(METADATA_KEY);
    // Format versions 3 and 4 append a time, and earlier ones have no origin. Only another node stores this
    // node's log position.
    if stored.map_or_else(|| Core::has_peer_position(ledger, &node), |stored| !stored.starts_with(&origin)) {
        return Err(NodeError::ForeignStore(directory.into()));
    }
    if stored.is_none() {
        ledger.put_metadata(METADATA_KEY, origin);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use jesper_store::{MemoryDisk, StoreConfig};
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    #[test]
    fn store_of_another_node_is_refused_and_stays_usable() {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let [own, other] = [0, 1].map(|index| pool.labs[index].get_node(0));
        for stored_origin in [None, Some(encode(&(own, (1_i64, 2_i64))))] {
            let mut ledger = Ledger::format(Arc::new(MemoryDisk::new(0)), StoreConfig::default(), 0).unwrap();
            stored_origin.into_iter().for_each(|origin| ledger.put_metadata(METADATA_KEY, origin));
            let is_accepted =
                [own, other, own].map(|node| check_origin(&mut ledger, node, Path::new("")).is_ok());
            assert_eq!(is_accepted, [true, false, true]);
        }
    }
}
