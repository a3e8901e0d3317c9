//! Resolves host names. A lookup blocks its thread and cannot be cancelled, so it gets a detached thread. On the
//! runtime's blocking threads, unanswered lookups would delay sends, file writes and the exit of the process.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::timeout;

use crate::LabBytes;

/// By default, glibc waits 5 s for each of up to three name servers, in two rounds.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(35);
/// The limit is per lab, so one lab's unanswered names delay no other lab's.
const MAX_THREADS_PER_LAB: usize = 32;

/// It holds `None` until the lookup has ended.
type Lookup = watch::Receiver<Option<Result<Vec<SocketAddr>, String>>>;

#[derive(Default)]
pub(crate) struct Resolver {
    thread_permits: Mutex<foldhash::HashMap<LabBytes, Arc<Semaphore>>>,
    /// The latest lookup of each address.
    lookups: Mutex<foldhash::HashMap<String, Lookup>>,
}

impl Resolver {
    /// Returns the addresses of the `host:port` in `address`. Concurrent calls for it share one lookup.
    pub async fn resolve_address(&self, lab: LabBytes, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let result = timeout(RESOLUTION_TIMEOUT, self.wait_for_lookup(lab, address)).await;
        result.map_err(|_| io::Error::new(ErrorKind::TimedOut, "the DNS lookup timed out"))?
    }

    async fn wait_for_lookup(&self, lab: LabBytes, address: &str) -> io::Result<Vec<SocketAddr>> {
        let create_permits = || Arc::new(Semaphore::new(MAX_THREADS_PER_LAB));
        let permits = self.thread_permits.lock().entry(lab).or_insert_with(create_permits).clone();
        let permit = permits.acquire_owned().await.expect("the semaphore is never closed");
        let mut lookup = self.join_or_start_lookup(address, permit)?;
        let result = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
        result.expect("the lookup has ended").map_err(io::Error::other)
    }

    fn join_or_start_lookup(&self, address: &str, permit: OwnedSemaphorePermit) -> io::Result<Lookup> {
        let mut lookups = self.lookups.lock();
        if let Some(lookup) = lookups.get(address).filter(|lookup| lookup.borrow().is_none()) {
            return Ok(lookup.clone());
        }
        let ((sender, lookup), name) = (watch::channel(None), address.to_owned());
        std::thread::Builder::new().name("dns-lookup".into()).spawn(move || {
            let result = name.to_socket_addrs().map(Vec::from_iter).map_err(|error| error.to_string());
            sender.send_replace(Some(result));
            drop(permit);
        })?;
        lookups.insert(address.to_owned(), lookup.clone());
        Ok(lookup)
    }
}
