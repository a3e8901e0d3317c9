//! A node's Prometheus metrics. `docs/operations/monitoring.md` lists them.

mod lab_histograms;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use hyper::StatusCode;
use jesper_event_loop::LoopCounters;
use jesper_net::Statistics;
use jesper_store::StoreStatistics;
use jesper_types::status::{NodeStatus, ShardRole, ShardStatus, SuspicionReason};
use jesper_types::wire::{Refusal, Response};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::http::{METRICS_MEDIA_TYPE, TEXT_MEDIA_TYPE, create_response, serve_requests};
use crate::inbox::Inbox;

/// The figures that the driver measures itself. Clones share them.
#[derive(Clone)]
pub struct Metrics {
    pub disk_write_seconds: Histogram,
    pub disk_read_seconds: Histogram,
    save_seconds: Histogram,
    read_seconds: Histogram,
    refused_requests: Family<[(&'static str, &'static str); 1], Counter>,
    unknown_messages: Counter,
    busy_seconds: Counter<f64, AtomicU64>,
}

impl Metrics {
    pub fn new(unknown_messages: Counter) -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.25 / 1024.0, 2.0, 16));
        Self {
            disk_write_seconds: create_histogram(),
            disk_read_seconds: create_histogram(),
            save_seconds: create_histogram(),
            read_seconds: create_histogram(),
            refused_requests: Family::default(),
            unknown_messages,
            busy_seconds: Counter::default(),
        }
    }

    pub fn record_busy_time(&self, duration_us: u64) {
        self.busy_seconds.inc_by(duration_us as f64 / 1e6);
    }

    pub fn record_response(&self, response: &Response, latency_us: u64) {
        match response {
            Response::Saved(_) => self.save_seconds.observe(latency_us as f64 / 1e6),
            Response::Page(_) => self.read_seconds.observe(latency_us as f64 / 1e6),
            Response::Refused(refusal) => {
                _ = self.refused_requests.get_or_create(&[("kind", get_refusal_kind(refusal))]).inc()
            }
            _ => {}
        }
    }

    pub fn encode_text(
        &self,
        status: &NodeStatus,
        store: &StoreStatistics,
        counters: LoopCounters,
        queued_input_count: usize,
        endpoints: [Statistics; 2],
    ) -> String {
        let mut registry = Registry::with_prefix("jesper");
        let own = self.clone();
        registry.register(
            "build",
            "The software's version and level",
            Info::new([("version", status.version.clone()), ("level", status.level.to_string())]),
        );
        registry.register(
            "save_seconds",
            "Time from a write's arrival at its writer to its certificate",
            own.save_seconds,
        );
        registry.register(
            "read_seconds",
            "Time from a read's arrival at a replica to its page",
            own.read_seconds,
        );
        registry.register("disk_write_seconds", "Time to write and fsync one batch", own.disk_write_seconds);
        registry.register("disk_read_seconds", "Time of one read on a reader thread", own.disk_read_seconds);
        registry.register(
            "dropped_messages",
            "Messages not sent because the peer is down or its queue is full",
            ConstCounter::new(counters.dropped_messages),
        );
        registry.register(
            "admission_rejections",
            "Requests refused and messages dropped because their lab exceeded its share",
            ConstCounter::new(counters.admission_rejections),
        );
        registry.register(
            "admission_queue_length",
            "Requests and messages that wait for their lab's share",
            ConstGauge::new(queued_input_count as i64),
        );
        registry.register(
            "peer_receipt_seconds",
            "Time from a commit to a peer lab's receipt",
            lab_histograms::LabHistograms(status.receipt_latencies.clone()),
        );
        registry.register(
            "core_rounds",
            "Iterations of the event loop",
            ConstCounter::new(counters.iterations),
        );
        registry.register("refused_requests", "Requests refused or redirected", own.refused_requests);
        registry.register("unknown_messages", "Messages and requests of a later level", own.unknown_messages);
        registry.register("core_busy_seconds", "Time spent in the protocol state machines", own.busy_seconds);
        for (name, help, value) in
            list_counters(status, &endpoints).into_iter().chain(list_store_counters(store))
        {
            registry.register(name, help, ConstCounter::new(value));
        }
        for (name, help, value) in list_gauges(status, &endpoints) {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        text
    }
}

/// Answers `GET /metrics`.
pub async fn serve_metrics(listener: TcpListener, inbox: Arc<Inbox>) {
    serve_requests(listener, move |request| build_response(request.uri().path() == "/metrics", inbox.clone()))
        .await
}

async fn build_response(is_metrics_path: bool, inbox: Arc<Inbox>) -> hyper::Response<String> {
    if !is_metrics_path {
        return create_response(StatusCode::NOT_FOUND, TEXT_MEDIA_TYPE, "metrics are at /metrics\n".into());
    }
    let (sender, receiver) = oneshot::channel();
    inbox.push_metrics_request(sender);
    create_response(StatusCode::OK, METRICS_MEDIA_TYPE, receiver.await.unwrap_or_default())
}

fn get_refusal_kind(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::Moved(_) => "moved",
        Refusal::NotWriter { .. } => "not_writer",
        Refusal::UnknownShard => "unknown_shard",
        Refusal::CatchingUp => "catching_up",
        Refusal::Unavailable(_) => "unavailable",
        Refusal::OutcomeUnknown(_) => "outcome_unknown",
        Refusal::Overloaded { .. } => "overloaded",
        Refusal::DiskFull => "disk_full",
        Refusal::Forked(_) => "forked",
        Refusal::QuotaExceeded(_) => "quota_exceeded",
        Refusal::PermissionDenied(_) => "permission_denied",
        Refusal::Invalid(_) => "invalid",
        Refusal::UnknownRequest { .. } => "unknown_request",
    }
}

/// A metric's name, help text and value.
type Sample = (&'static str, &'static str, u64);

fn list_counters(status: &NodeStatus, endpoints: &[Statistics]) -> Vec<Sample> {
    let counters = status.counters;
    let sum = |field: fn(&Statistics) -> u64| endpoints.iter().map(field).sum();
    vec![
        ("saved_updates", "Updates certified as a writer", counters.saved_updates),
        ("signed_commits", "Commits signed as a writer", counters.signed_commits),
        ("replayed_commits", "Commits accepted as a replica", counters.replayed_commits),
        ("rejected_commits", "Commits rejected as a replica", counters.rejected_commits),
        ("served_reads", "Pages served", counters.served_reads),
        ("started_terms", "Terms started as a writer", counters.started_terms),
        ("certified_seals", "Splits and replica changes certified", counters.certified_seals),
        ("transferred_bytes", "Bytes of catch-up and repair", counters.transferred_bytes),
        ("passed_audits", "Audits that peers passed", counters.passed_audits),
        ("failed_audits", "Audits that peers failed", counters.failed_audits),
        ("own_failed_audits", "Audits that this node failed", counters.own_failed_audits),
        ("corrupt_values", "Corrupt local values found", counters.corrupt_values),
        ("repaired_values", "Corrupt local values fetched again", counters.repaired_values),
        ("disk_read_errors", "Reads that found an unreadable block", counters.disk_read_errors),
        ("checkpoints", "Checkpoints written", counters.checkpoints),
        ("compactions", "Compacted segments written", counters.compactions),
        ("network_sent_bytes", "Bytes sent", sum(|network| network.sent_bytes)),
        ("network_received_bytes", "Bytes received", sum(|network| network.received_bytes)),
        ("network_received_frames", "Frames received", sum(|network| network.received_frames)),
        ("network_write_calls", "Write system calls on TCP", sum(|network| network.write_calls)),
        ("network_sent_datagrams", "UDP datagrams sent", sum(|network| network.sent_datagrams)),
        (
            "datagram_fallbacks",
            "Returns to TCP after a lost or late datagram",
            sum(|network| network.datagram_fallbacks),
        ),
        ("rejected_connections", "Connections rejected", sum(|network| network.rejected_connections)),
    ]
}

fn list_store_counters(store: &StoreStatistics) -> [(&'static str, &'static str, u64); 6] {
    let written = store.written_bytes;
    [
        ("blocking_reads", "Page cache misses that blocked the event loop", store.blocking_read_count),
        ("written_entry_bytes", "Bytes appended to the log", written.entries),
        ("written_padding_bytes", "Bytes that complete each batch's first and last block", written.padding),
        ("written_zero_bytes", "Zeros written ahead of small batches", written.zeros),
        ("written_checkpoint_bytes", "Bytes of checkpoints and extent maps", written.checkpoints),
        ("written_compaction_bytes", "Bytes that compaction copied", written.compaction),
    ]
}

fn list_gauges(status: &NodeStatus, endpoints: &[Statistics]) -> Vec<Sample> {
    let count_shards = |predicate: &dyn Fn(&ShardStatus) -> bool| {
        status.shards.iter().filter(|shard| predicate(shard)).count() as u64
    };
    let count_role = |role| count_shards(&|shard| shard.role == role);
    let count_peers =
        |reason| status.suspicions.iter().filter(|suspicion| suspicion.reason == reason).count() as u64;
    vec![
        ("writer_shards", "Shards held as the writer", count_role(ShardRole::Writer)),
        ("replica_shards", "Shards held as a replica", count_role(ShardRole::Replica)),
        ("learner_shards", "Shards held as a learner", count_role(ShardRole::Learner)),
        ("catching_up_shards", "Shards not current here", count_shards(&|shard| shard.is_catching_up)),
        ("forked_shards", "Shards stopped by fork evidence", count_shards(&|shard| shard.is_forked)),
        ("divergent_shards", "Shards with divergent heads", count_shards(&|shard| shard.is_divergent)),
        (
            "live_records",
            "Live records in all shards",
            status.shards.iter().map(|shard| shard.live_count).sum(),
        ),
        ("disk_bytes", "Size of the store", status.disk_bytes),
        ("disk_free_bytes", "Bytes that fit in the file system and the disk limit", status.free_bytes),
        ("disk_full", "1 if writes are refused for lack of space", status.is_disk_full.into()),
        (
            "quarantined_bytes",
            "Size of the quarantine",
            status.quarantine.iter().map(|entry| entry.byte_count).sum(),
        ),
        ("slow_nodes", "Slow replicas, and this node if it stalls", status.slow_nodes.len() as u64),
        ("evidence", "Pieces of evidence held", status.evidence.len() as u64),
        ("unreachable_peers", "Shard members that fail probes", count_peers(SuspicionReason::Unreachable)),
        ("audit_failing_peers", "Shard members that fail audits", count_peers(SuspicionReason::FailedAudit)),
        ("connections", "Open connections", endpoints.iter().map(|network| network.open_connections).sum()),
        ("queued_bytes", "Bytes in send queues", endpoints.iter().map(|network| network.queued_bytes).sum()),
    ]
}
