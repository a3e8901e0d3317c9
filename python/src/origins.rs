//! Names the owner and the author of each version. All results of one author share those strings.

use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use jesper_client::{Version, VersionState};
use jesper_types::{LabId, PublicKey};
use tokio::sync::OnceCell;

use crate::connection::Connection;
use crate::results::ObjectInfo;
use crate::runtime::lock_mutex;

/// Another lab chooses the author keys in its headers, so there can be any number.
const MAX_CACHED_ORIGINS: usize = 4096;

pub type OriginCache = Mutex<HashMap<(LabId, PublicKey), Arc<OnceCell<Arc<Origin>>>>>;

#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub owner: String,
    pub author: PublicKey,
    pub author_name: String,
}

impl Connection {
    pub async fn describe_object(&self, info: jesper_client::ObjectInfo) -> ObjectInfo {
        ObjectInfo::new(self.resolve_origin(info.owner, info.header.author).await, info)
    }

    /// All `infos` have one owner.
    pub async fn describe_objects(&self, infos: Vec<jesper_client::ObjectInfo>) -> Vec<ObjectInfo> {
        let mut results = Vec::<ObjectInfo>::with_capacity(infos.len());
        for info in infos {
            results.push(match results.last().filter(|last| last.origin.author == info.header.author) {
                Some(last) => ObjectInfo::new(last.origin.clone(), info),
                None => self.describe_object(info).await,
            });
        }
        results
    }

    pub async fn describe_versions(&self, versions: Vec<Version>) -> Vec<ObjectInfo> {
        let mut results = Vec::with_capacity(versions.len());
        for Version { info, state, trimmed_before } in versions {
            results.push(
                self.describe_object(info).await.with_history(state == VersionState::Purged, trimmed_before),
            );
        }
        results
    }

    async fn resolve_origin(&self, owner: LabId, author: PublicKey) -> Arc<Origin> {
        let cell = {
            let mut origins = lock_mutex(&self.origins);
            if origins.len() > MAX_CACHED_ORIGINS {
                origins.clear();
            }
            origins.entry((owner, author)).or_default().clone()
        };
        let records = self.client.records();
        let create_origin = async || {
            let author_name = Box::pin(records.resolve_authors(owner, [author])).await.get_name(&author);
            Arc::new(Origin { owner: records.get_membership().get_lab_name(&owner), author, author_name })
        };
        cell.get_or_init(create_origin).await.clone()
    }
}
