//! A five-member etcd cluster on loopback, and a client for the two gRPC calls that the comparison needs.
//!
//! etcd gets its fastest settings that keep fsync: no TLS, requests straight to the leader over several
//! connections, rare garbage collections, and reads spread over all members.

use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use prost::Message;
use tokio::process::{Child, Command};
use tonic::transport::Channel;

use crate::scheduler::Executor;
use crate::trace::{Action, Outcome, TraceLine};
use crate::value::{ValueHasher, ValueReader};

const MEMBER_COUNT: usize = 5;
const CONNECTIONS_PER_MEMBER: usize = 8;
const BACKEND_QUOTA_BYTES: u64 = 8 << 30;
/// With Go's default of 100, etcd serves a fifth fewer ranges.
const HEAP_GROWTH_PERCENT: &str = "800";
const ELECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Dropping it kills the members.
pub struct EtcdCluster {
    members: Vec<Child>,
    /// By member; the leader's come first.
    channels: Vec<Vec<Channel>>,
}

impl EtcdCluster {
    pub async fn start(executable: &Path, directory: &Path) -> Result<Self> {
        let listeners =
            (0..2 * MEMBER_COUNT).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
        let urls = listeners.into_iter().map(|listener| Ok(format!("http://{}", listener.local_addr()?)));
        let urls = urls.collect::<Result<Vec<_>>>()?;
        let (client_urls, peer_urls) = urls.split_at(MEMBER_COUNT);
        let peers =
            Vec::from_iter(peer_urls.iter().enumerate().map(|(index, url)| format!("m{index}={url}")));
        let mut cluster = Self { members: Vec::new(), channels: Vec::new() };
        for (index, (client_url, peer_url)) in client_urls.iter().zip(peer_urls).enumerate() {
            let mut command = Command::new(executable);
            command.arg("--data-dir").arg(directory.join(format!("m{index}"))).args([
                format!("--name=m{index}"),
                format!("--listen-client-urls={client_url}"),
                format!("--advertise-client-urls={client_url}"),
                format!("--listen-peer-urls={peer_url}"),
                format!("--initial-advertise-peer-urls={peer_url}"),
                format!("--initial-cluster={}", peers.join(",")),
                format!("--quota-backend-bytes={BACKEND_QUOTA_BYTES}"),
            ]);
            command.env("GOGC", HEAP_GROWTH_PERCENT);
            let member = command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn();
            cluster.members.push(member.with_context(|| {
                format!("cannot start {}; install etcd or pass --etcd", executable.display())
            })?);
            let endpoint = Channel::from_shared(client_url.clone())?;
            cluster.channels.push((0..CONNECTIONS_PER_MEMBER).map(|_| endpoint.connect_lazy()).collect());
        }
        let leader_index = cluster.wait_for_leader().await?;
        cluster.channels.swap(0, leader_index);
        Ok(cluster)
    }

    pub fn list_process_ids(&self) -> Vec<u32> {
        self.members.iter().filter_map(Child::id).collect()
    }

    async fn wait_for_leader(&self) -> Result<usize> {
        let deadline = Instant::now() + ELECTION_TIMEOUT;
        while Instant::now() < deadline {
            for (index, channels) in self.channels.iter().enumerate() {
                let call =
                    call_method::<(), StatusResponse>(&channels[0], "/etcdserverpb.Maintenance/Status", ());
                if let Ok(Ok(status)) = tokio::time::timeout_at(deadline.into(), call).await
                    && status.header.is_some_and(|header| header.member_id == status.leader)
                {
                    return Ok(index);
                }
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        bail!("etcd elected no leader within {ELECTION_TIMEOUT:?}")
    }

    async fn try_execute(&self, line: &TraceLine) -> Result<Outcome> {
        let member_index = if line.is_update() { 0 } else { rand::random_range(0..MEMBER_COUNT) };
        let channel = &self.channels[member_index][rand::random_range(0..CONNECTIONS_PER_MEMBER)];
        let read_range =
            |request| call_method::<RangeRequest, RangeResponse>(channel, "/etcdserverpb.KV/Range", request);
        let mut outcome = Outcome::default();
        match &line.action {
            Action::Put(put) => {
                let value = ValueReader::new(put.size, put.seed).read_bytes(put.size);
                outcome.sha256 = Some(ValueHasher::hash_bytes(&value));
                call_method::<_, ()>(
                    channel,
                    "/etcdserverpb.KV/Put",
                    PutRequest { key: put.key.clone(), value },
                )
                .await?;
            }
            Action::Get { key, .. } => {
                let response =
                    read_range(RangeRequest { key: key.clone(), ..RangeRequest::default() }).await?;
                outcome.sha256 = response.entries.first().map(|entry| ValueHasher::hash_bytes(&entry.value));
            }
            Action::Range(range) => {
                let range_end = range.end.clone().unwrap_or("\0".into());
                let request = RangeRequest {
                    key: range.start.clone(),
                    range_end,
                    limit: range.limit.unwrap_or(0) as i64,
                };
                outcome.keys =
                    Some(read_range(request).await?.entries.into_iter().map(|entry| entry.key).collect());
            }
            _ => bail!("the etcd client does not support {}", line.get_operation_name()),
        }
        Ok(outcome)
    }
}

impl Executor for EtcdCluster {
    async fn execute_line(&self, line: &TraceLine) -> Outcome {
        self.try_execute(line).await.unwrap_or_else(|error| Outcome::from_refusal(&error))
    }
}

async fn call_method<Request: Message + 'static, Response: Message + Default + 'static>(
    channel: &Channel,
    path: &'static str,
    request: Request,
) -> Result<Response> {
    let mut client = tonic::client::Grpc::new(channel.clone());
    client.ready().await?;
    let response =
        client.unary(tonic::Request::new(request), path.try_into()?, tonic_prost::ProstCodec::default());
    Ok(response.await?.into_inner())
}

#[derive(Message)]
struct PutRequest {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "bytes", tag = 2)]
    value: Bytes,
}

#[derive(Message)]
struct RangeRequest {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(string, tag = 2)]
    range_end: String,
    #[prost(int64, tag = 3)]
    limit: i64,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = 2)]
    entries: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "bytes", tag = 5)]
    value: Bytes,
}

#[derive(Message)]
struct StatusResponse {
    #[prost(message, optional, tag = 1)]
    header: Option<ResponseHeader>,
    #[prost(uint64, tag = 4)]
    leader: u64,
}

#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = 2)]
    member_id: u64,
}
