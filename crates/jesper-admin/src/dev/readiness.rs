//! Checks that a running development pool serves requests.

use std::time::Duration;

use futures::future::try_join_all;
use jesper_client::RecordClient;
use jesper_types::ClientConfig;

use super::DevPool;
use crate::AdminError;

impl DevPool {
    /// Waits until every lab's lowest shard has served a proved read. Returns at once if the pool spans several
    /// hosts, because the others may start later.
    pub fn wait_until_readable(&self, timeout: Duration) -> Result<(), AdminError> {
        let config = ClientConfig::load(&self.get_client_config_path(0))?;
        let membership = config.load_membership()?;
        if self.nodes().len() < membership.list_nodes().count() {
            return Ok(());
        }
        let read_labs = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map_err(AdminError::wrap_io("start a client for", self.directory()))?.block_on(async {
                let client = RecordClient::new(membership.clone(), config.lab, &config.secret_key)
                    .with_timeout(timeout);
                let reads = membership.list_labs().map(|lab| client.locate(lab.id, &[]));
                try_join_all(reads).await.map(drop).map_err(AdminError::NotReadable)
            })
        };
        // The caller may itself run on a runtime, and runtimes cannot nest.
        std::thread::scope(|scope| scope.spawn(read_labs).join().expect("the thread does not panic"))
    }
}
