//! The demo's steps. Each one fails unless its promise holds, and returns what it observed.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use jesper_client::{Error, RangeProof, ReadOptions, Visibility};
use jesper_jobs::{Attempt, recount_receipts, run_attempt};
use jesper_types::{Counter, Key, KeyRange, Operation, RECEIPTS_NAMESPACE, encode};

use super::Demo;
use super::forgery::forge_delivery;

const NAMESPACE: &str = "survey";
const RESUBMISSION_COUNT: usize = 10;
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(500);
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(30);
const EVIDENCE_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Demo<'_> {
    pub(super) async fn show_saved_write(&self) -> Result<Vec<String>> {
        self.owner.create_namespace(NAMESPACE, Visibility::Shared).await?;
        let saved = self.owner.put(&build_sample_key(1), "12.5 mg/l").await?;
        let replicas = saved.list_receipt_replicas();
        ensure!(replicas.len() >= 3, "P1 failed: the write has {} receipts", replicas.len());
        let names = replicas.iter().map(|replica| Ok(self.find_node(&replica.node)?.lab_name.as_str()));
        Ok(vec![
            format!(
                "lab-00 put {NAMESPACE}/samples/1: saved as version {} with counter {}",
                saved.header.version, saved.header.counter
            ),
            format!("storage receipts verified from {}", names.collect::<Result<Vec<_>>>()?.join(", ")),
        ])
    }

    pub(super) async fn show_proved_read(&self) -> Result<Vec<String>> {
        let key = build_sample_key(1);
        let saved = self.owner.put(&key, "12.7 mg/l").await?;
        let object = self.reader.get(self.owner.lab(), &key).await?;
        ensure!(
            object.info.header == saved.header,
            "P2 failed: the read returned version {}",
            object.info.header.version
        );
        let value = String::from_utf8(object.read_all().await?.into())?;

        let replicas =
            saved.shard.descriptor.replicas[..3].iter().map(|replica| self.find_node(&replica.node));
        let replicas = replicas.collect::<Result<Vec<_>>>()?;
        replicas.iter().try_for_each(|node| node.pause())?;
        let records = self.reader.records().clone().with_timeout(REFUSAL_TIMEOUT);
        let result = records.get(self.owner.lab(), &key, ReadOptions::default()).await;
        replicas.iter().try_for_each(|node| node.resume())?;
        ensure!(
            matches!(result, Err(Error::Unavailable(_))),
            "P2 failed: a read without a quorum was not refused"
        );
        Ok(vec![
            format!(
                "lab-00 updated the key, and lab-01 read {value:?}, proved as version {}",
                saved.header.version
            ),
            "with 3 of the 5 replicas paused, the same read was refused rather than served stale".into(),
        ])
    }

    pub(super) async fn show_proved_range(&self) -> Result<Vec<String>> {
        for index in 2..=5 {
            self.owner.put(&build_sample_key(index), format!("1{index}.0 mg/l")).await?;
        }
        let range = KeyRange::prefix(Key::new(NAMESPACE, "samples/")?.as_bytes());
        let page = self
            .reader
            .records()
            .read_range(self.owner.lab(), &range, u32::MAX, ReadOptions::default())
            .await?;
        let mut proof =
            RangeProof { range, limit: None, pages: vec![self.reader.records().export_page(&page)] };
        self.offline_verifier.verify_range(proof.clone())?;
        let names = Vec::from_iter(
            page.records.iter().map(|record| String::from_utf8_lossy(record.header.key.name())),
        );
        ensure!(names.len() == 5, "P3 failed: the range has {} keys; expected 5", names.len());
        proof.pages[0].records.remove(2);
        let error = self
            .offline_verifier
            .verify_range(proof)
            .err()
            .context("P3 failed: an incomplete range verified")?;
        Ok(vec![
            format!(
                "lab-01 listed {}, with a completeness proof of {} bytes",
                names.join(", "),
                encode(&page.proof).len()
            ),
            format!("the same answer without {} was rejected: {error}", names[2]),
        ])
    }

    pub(super) async fn show_rejected_forgery(&self) -> Result<Vec<String>> {
        let (key, records) = (build_sample_key(1), self.reader.records());
        let page = records.get(self.owner.lab(), &key, ReadOptions::default()).await?;
        let forger = self.pool.list_lab_nodes(1).next().context("lab-01 has no node")?;
        let counter = Counter { sequence: page.head.head.counter.sequence + 1, ..page.head.head.counter };
        let delivery = forge_delivery(records, forger, &page, counter, &key, "99.9 mg/l")?;
        let mut reasons = Vec::new();
        for replica in &page.shard.descriptor.replicas {
            match records.call_node(replica.node, delivery.clone()).await {
                Err(Error::InvalidArgument(reason)) => reasons.push(reason),
                answer => bail!("P4 failed: a replica answered a forged record with {answer:?}"),
            }
        }
        let current = records.get(self.owner.lab(), &key, ReadOptions::default()).await?;
        ensure!(current.records == page.records, "P4 failed: the forged record was stored");
        Ok(vec![
            "lab-01 signed a new value for samples/1 in the name of lab-00".into(),
            format!("all {} replicas rejected the forged record: {}", reasons.len(), reasons[0]),
            "a proved read shows that the value is unchanged".into(),
        ])
    }

    pub(super) async fn show_single_count(&self) -> Result<Vec<String>> {
        let records = self.owner.records();
        let workers = self.pool.nodes().iter().filter(|node| node.id.lab != self.owner.lab()).cycle();
        let mut outcomes = Vec::new();
        for worker in workers.take(1 + RESUBMISSION_COUNT) {
            outcomes
                .push((worker, run_attempt(records, Attempt::new_trivial("analysis", worker.id.lab)).await?));
        }
        let (worker, first) = &outcomes[0];
        ensure!(
            outcomes.iter().all(|(_, outcome)| outcome.receipt == first.receipt),
            "P4 failed: one task has two receipts"
        );
        let copy = Operation::Put { value: encode(&first.receipt).into(), metadata: Vec::new() };
        let copy_key = Key::new(RECEIPTS_NAMESPACE, format!("{:064}/0", 0))?;
        let Err(Error::InvalidArgument(reason)) = records.write(copy_key, copy, Default::default()).await
        else {
            bail!("P4 failed: a copy of a work receipt was not rejected");
        };
        let report = recount_receipts(self.reader.records()).await?;
        let count = report.get_total_count();
        ensure!(count == 1 && report.unread_shards.is_empty(), "P4 failed: the recount returned {report:?}");
        Ok(vec![
            format!("{} ran a WASI task for lab-00, and both signed the work receipt", worker.lab_name),
            format!(
                "the task was resubmitted {RESUBMISSION_COUNT} times, and each attempt got that same receipt back"
            ),
            format!("a copy of the receipt under another task was rejected: {reason}"),
            format!("lab-01 recounted the whole pool from the signed bytes: {count} accepted result"),
        ])
    }

    pub(super) async fn show_fork_evidence(&self) -> Result<Vec<String>> {
        let (key, records) = (build_sample_key(6), self.owner.records());
        let before = records.get(self.owner.lab(), &key, ReadOptions::default()).await?;
        let saved = self.owner.put(&key, "safe").await?;
        let writer = self.find_node(&before.head.head.signer.node)?;
        let delivery = forge_delivery(records, writer, &before, saved.header.counter.commit, &key, "toxic")?;
        let replica = self.find_node(&saved.list_receipt_replicas()[0].node)?;
        let start = Instant::now();
        // The replica's answer is ignored: the evidence must reach every lab without this client's help.
        let _ = records.call_node(replica.id, delivery).await;
        for node in self.pool.nodes() {
            while self.reader.records().get_node_status(node.id).await?.evidence.is_empty() {
                ensure!(
                    start.elapsed() < EVIDENCE_TIMEOUT,
                    "P5 failed: {} has no evidence after {EVIDENCE_TIMEOUT:?}",
                    node.name
                );
                tokio::time::sleep(EVIDENCE_POLL_INTERVAL).await;
            }
        }
        let elapsed_ms = start.elapsed().as_millis();
        let evidence = self
            .reader
            .records()
            .list_evidence()
            .await?
            .pop()
            .context("P5 failed: no node has valid evidence")?;
        let evidence = self.offline_verifier.verify_evidence(evidence.into_inner())?;
        ensure!(evidence.offender() == self.owner.lab(), "P5 failed: the evidence convicts another lab");
        let read = self.reader.records().get(self.owner.lab(), &key, ReadOptions::default()).await;
        ensure!(
            matches!(read, Err(Error::Forked(_))),
            "P5 failed: the forked shard still serves current reads"
        );
        Ok(vec![
            format!(
                "lab-00 saved \"safe\" with counter {}, then sent {} \"toxic\" with the same counter",
                saved.header.counter, replica.lab_name
            ),
            format!(
                "all {} labs held fork evidence {} after {elapsed_ms} ms",
                self.pool.nodes().len(),
                hex::encode(&evidence.compute_id()[..8])
            ),
            "the evidence verifies offline and convicts lab-00; current reads of its shard now fail with it"
                .into(),
        ])
    }
}

fn build_sample_key(index: u32) -> Key {
    Key::new(NAMESPACE, format!("samples/{index}")).expect("the sample key is valid")
}
