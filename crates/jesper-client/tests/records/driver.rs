//! Drives a client in virtual time. A closure plays all nodes.

use std::{pin::pin, sync::Arc};

use futures::FutureExt;
use jesper_client::*;
use jesper_types::{wire::*, *};

use crate::fake_pool::{FakePool, create_key};

pub const ROUND_TRIP_US: u64 = 25_000;
pub const ALLOW_STALE: ReadOptions =
    ReadOptions { consistency: Consistency::AllowStale, headers_only: false, include_deleted: false };

pub type TestClient = RecordClient<ManualEnvironment>;

pub enum Reaction {
    Respond(Response),
    Ignore,
    Disconnect { is_unsent: bool },
}

impl From<Response> for Reaction {
    fn from(response: Response) -> Self {
        Self::Respond(response)
    }
}

pub fn create_client(pool: &FakePool) -> TestClient {
    let verifier = Arc::new(Verifier::new(pool.keys.config.id));
    RecordClient::from_environment(
        ManualEnvironment::new(1, 1 << 40),
        pool.keys.membership.clone(),
        pool.owner(),
        verifier,
    )
}

pub fn run_operation<T, R: Into<Reaction>>(
    client: &TestClient,
    operation: impl Future<Output = T>,
    mut react: impl FnMut(NodeId, &Request) -> R,
) -> T {
    let (environment, mut operation) = (client.environment(), pin!(operation));
    loop {
        if let Some(result) = operation.as_mut().now_or_never() {
            return result;
        }
        let mut has_reply = false;
        while let Some((token, node, request)) = environment.poll_request() {
            let result = match react(node, &request).into() {
                Reaction::Respond(response) => Ok(response),
                Reaction::Disconnect { is_unsent } => {
                    Err(LinkError { cause: "connection failed".into(), is_unsent })
                }
                Reaction::Ignore => continue,
            };
            environment.handle_response(token, result);
            has_reply = true;
        }
        match environment.next_timeout() {
            _ if has_reply => environment.set_time(environment.get_time() + ROUND_TRIP_US),
            Some(time) => environment.set_time(time.max(environment.get_time())),
            // The operation waits for the thread that writes its state directory.
            None => std::thread::yield_now(),
        }
    }
}

/// Returns the live value of `name` as text.
pub fn read_value<R: Into<Reaction>>(
    client: &TestClient,
    name: &str,
    options: ReadOptions,
    react: impl FnMut(NodeId, &Request) -> R,
) -> Result<Option<String>> {
    let page = run_operation(client, client.get(client.lab(), &create_key(name), options), react)?;
    Ok(page.get_live().map(|record| String::from_utf8(record.value.clone().unwrap().into()).unwrap()))
}

pub fn list_names<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<String> {
    records.into_iter().map(|record| String::from_utf8_lossy(record.header.key.name()).into()).collect()
}

/// Returns the violation of which `result` accuses members, and asserts that there is only one kind.
pub fn extract_violation<T: std::fmt::Debug>(result: Result<T>) -> Violation {
    let Err(Error::Verification(answers)) = result else {
        panic!("expected a verification failure, got {result:?}")
    };
    let mut violations: Vec<_> = answers.list_violations().cloned().collect();
    violations.dedup();
    assert_eq!(violations.len(), 1, "{violations:?}");
    violations.remove(0)
}

/// Returns evidence from two copies of a shard whose latest heads have one counter.
pub fn create_fork_evidence(copies: [&FakePool; 2]) -> Evidence {
    let branches = copies.map(|pool| Branch {
        descriptor: pool.shards[0].descriptor.clone(),
        head: pool.get_head().head.clone(),
    });
    Evidence::new_fork(branches, Conflict::SameCounter)
}
