//! Countersigns results and saves their receipts. The write-once receipt key decides between
//! attempts; the table of recent tasks only saves work.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use jesper_client::{Consistency, Error, PutOptions, ReadOptions, RecordClient, WriteOptions};
use jesper_types::{Operation, SecretKey, TaskId, WorkReceipt, decode, encode, wire::Condition};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    AttemptOutcome, JobError, Result,
    backoff::compute_backoff,
    dispatch::VerifiedResult,
    store::{JobRecord, JobStore},
};

/// The table of recent tasks has two generations of this size.
const MAX_RECENT_TASKS: usize = 8192;
const MAX_PENDING_SAVES: usize = 32_768;
/// A receipt's save is retried for this long, even if nobody waits for it.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3600);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Acceptor {
    store: JobStore,
    key: SecretKey,
    /// The current generation, then the previous one.
    recent_tasks: Mutex<[HashMap<TaskId, PendingSave>; 2]>,
    pending_saves: Arc<Semaphore>,
}

type PendingSave = Shared<BoxFuture<'static, Result<AttemptOutcome, String>>>;

impl Acceptor {
    pub fn new(store: JobStore, key: SecretKey) -> Self {
        Self {
            store,
            key,
            recent_tasks: Mutex::default(),
            pending_saves: Arc::new(Semaphore::new(MAX_PENDING_SAVES)),
        }
    }

    /// Returns the receipt of `task` if one is saved or being saved. `None` proves nothing.
    pub async fn find_receipt(&self, task: TaskId) -> Option<WorkReceipt> {
        let recent_save =
            self.recent_tasks.lock().iter().find_map(|generation| generation.get(&task).cloned());
        if let Some(save) = recent_save {
            return save.await.ok().map(|outcome| outcome.receipt);
        }
        let client = self.store.client.records().clone().with_timeout(LOOKUP_TIMEOUT);
        read_receipt(&client, task, Consistency::AllowStale).await.ok()
    }

    /// Saves the output and the log. Empty ones need no record.
    pub async fn save_output(&self, run: &VerifiedResult) -> Result<()> {
        let (client, task) = (&self.store.client, run.result.task);
        if run.result.output_size > 0 {
            let key = JobRecord::Output(run.result.payload).to_key();
            Box::pin(client.put_stream(&key, run.output.open_reader().await?, PutOptions::default())).await?;
        }
        if !run.log.is_empty() {
            Box::pin(client.put(&JobRecord::Log(task.job, task.index).to_key(), run.log.clone())).await?;
        }
        Ok(())
    }

    /// Returns the task's one saved receipt, which is that of `run` unless another attempt came first.
    /// The caller has saved the output.
    pub async fn save_receipt(&self, run: &VerifiedResult, is_confirmed: bool) -> Result<AttemptOutcome> {
        let (save, is_joined) = self.start_save(run, is_confirmed)?;
        let outcome = save.await.map_err(JobError::Unavailable)?;
        Ok(AttemptOutcome { is_duplicate: outcome.is_duplicate || is_joined, ..outcome })
    }

    /// Returns the task's save, and whether it had already started.
    fn start_save(&self, run: &VerifiedResult, is_confirmed: bool) -> Result<(PendingSave, bool)> {
        let task = run.result.task;
        let mut recent_tasks = self.recent_tasks.lock();
        let recent_save = recent_tasks.iter().find_map(|generation| generation.get(&task));
        if let Some(save) = recent_save.filter(|save| !matches!(save.peek(), Some(Err(_)))) {
            return Ok((save.clone(), true));
        }
        let permit = self.pending_saves.clone().try_acquire_owned();
        let permit = permit.map_err(|_| {
            JobError::Unavailable(format!("{MAX_PENDING_SAVES} receipts are waiting to be saved"))
        })?;
        let (client, key, result) =
            (self.store.client.records().clone(), self.key.clone(), run.result.clone());
        let save = tokio::spawn(async move {
            let _permit = permit;
            let receipt = WorkReceipt::countersign(result, is_confirmed, &key, client.verifier().pool());
            retry_write(&client, &receipt).await.map_err(|error| error.to_string())
        });
        let save = save.map(|joined| joined.unwrap_or_else(|error| Err(error.to_string()))).boxed().shared();
        if recent_tasks[0].len() >= MAX_RECENT_TASKS {
            recent_tasks[1] = std::mem::take(&mut recent_tasks[0]);
        }
        recent_tasks[0].insert(task, save.clone());
        Ok((save, false))
    }
}

async fn retry_write(client: &RecordClient, receipt: &WorkReceipt) -> Result<AttemptOutcome> {
    let (started_at, mut failure_count) = (Instant::now(), 0);
    loop {
        match write_receipt(client, receipt).await {
            Err(_) if started_at.elapsed() < SAVE_TIMEOUT => failure_count += 1,
            result => return result,
        }
        tokio::time::sleep(compute_backoff(failure_count)).await;
    }
}

async fn write_receipt(client: &RecordClient, receipt: &WorkReceipt) -> Result<AttemptOutcome> {
    let task = receipt.result().task;
    let operation = Operation::Put { value: encode(receipt).into(), metadata: Vec::new() };
    let options = WriteOptions { condition: Condition::Version(0), ..Default::default() };
    match client.write(task.get_receipt_key(), operation, options).await {
        Ok(_) => Ok(AttemptOutcome { receipt: receipt.clone(), is_duplicate: false }),
        Err(Error::Conflict { .. }) => {
            let stored = read_receipt(client, task, Consistency::Immutable).await?;
            Ok(AttemptOutcome { is_duplicate: stored != *receipt, receipt: stored })
        }
        Err(error) => Err(error.into()),
    }
}

async fn read_receipt(client: &RecordClient, task: TaskId, consistency: Consistency) -> Result<WorkReceipt> {
    let page = client
        .get(task.requester, &task.get_receipt_key(), ReadOptions { consistency, ..Default::default() })
        .await?;
    let receipt = page.get_live().and_then(|record| decode(record.value.as_ref()?).ok());
    receipt.ok_or_else(|| JobError::NotFound("the task has no receipt".into()))
}
