//! Reads of one owner's records that work alike on the current state and on a snapshot.

use futures::stream::BoxStream;
use jesper_types::{Key, KeyRange, LabId};

use crate::{Client, Object, ObjectInfo, ObjectResult, ReadAddress, Snapshot};

/// The state of a lab that a [`ReadAddress`] selects.
#[derive(Clone)]
pub enum ObjectView {
    Current { client: Box<Client>, owner: LabId },
    Snapshot(Snapshot),
}

impl Client {
    pub async fn open_view(&self, source: &ReadAddress) -> ObjectResult<ObjectView> {
        let owner = self.records().resolve_lab(&source.address.owner).await?;
        Ok(match &source.snapshot {
            Some(name) => ObjectView::Snapshot(Box::pin(self.open_snapshot(owner, name)).await?),
            None => ObjectView::Current { client: Box::new(self.clone()), owner },
        })
    }
}

impl ObjectView {
    pub async fn get(&self, key: &Key) -> ObjectResult<Object> {
        match self {
            Self::Current { client, owner } => client.get(*owner, key).await,
            Self::Snapshot(snapshot) => Box::pin(snapshot.get(key)).await,
        }
    }

    pub async fn get_info(&self, key: &Key) -> ObjectResult<ObjectInfo> {
        match self {
            Self::Current { client, owner } => client.get_info(*owner, key).await,
            Self::Snapshot(snapshot) => snapshot.get_info(key).await,
        }
    }

    /// Lists the live objects of `range` in key order, as [`Client::list`] does.
    pub fn list(&self, range: KeyRange) -> BoxStream<'static, ObjectResult<ObjectInfo>> {
        match self {
            Self::Current { client, owner } => client.list(*owner, range, u64::MAX),
            Self::Snapshot(snapshot) => snapshot.list(range),
        }
    }
}
