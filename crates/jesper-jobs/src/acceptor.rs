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
use jesper_types::{SecretKey, TaskId, WorkReceipt, decode, wire::Condition};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    AttemptOutcome, JobError, Result,
    backoff::compute_backoff,
    countersigner::Countersigner,
    dispatch::VerifiedResult,
    store::{JobRecord, JobStore},
};

/// The table of recent tasks has two generations of this size.
const MAX_RECENT_TASKS: usize = 8192;
const MAX_PENDING_SAVES: usize = 32_768;
/// A receipt's save is retried for this long, even if nobody waits for it.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3600);
/// The delay between two writes grows to 1.6 s, so the counts are complete soon after an outage.
const MAX_RETRY_DOUBLINGS: u32 = 4;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Acceptor {
    store: JobStore,
    countersigner: Arc<Countersigner>,
    recent_tasks: Mutex<RecentTasks>,
    pending_saves: Arc<Semaphore>,
}

/// The current generation, then the previous one.
#[derive(Default)]
struct RecentTasks([HashMap<TaskId, PendingSave>; 2]);

type PendingSave = Shared<BoxFuture<'static, Result<AttemptOutcome, String>>>;

impl Acceptor {
    pub fn new(store: JobStore, key: SecretKey) -> Self {
        Self {
            countersigner: Countersigner::new(store.client.records().clone(), key),
            store,
            recent_tasks: Mutex::default(),
            pending_saves: Arc::new(Semaphore::new(MAX_PENDING_SAVES)),
        }
    }

    /// Returns the receipt of `task` if this node has recently read it, saved it or started to save it.
    pub async fn find_recent_receipt(&self, task: TaskId) -> Option<WorkReceipt> {
        let save = self.recent_tasks.lock().find_save(&task)?;
        save.await.ok().map(|outcome| outcome.receipt)
    }

    /// Awaits `lease`, and meanwhile looks for a stored receipt of `task` for [`Self::find_recent_receipt`].
    pub async fn load_receipt_during<T>(&self, task: TaskId, lease: impl Future<Output = T>) -> T {
        let load_receipt = async {
            let client = self.store.client.records().clone().with_timeout(LOOKUP_TIMEOUT);
            if !client.is_probably_unwritten(&task.get_receipt_key()).await
                && let Ok(receipt) = Box::pin(read_receipt(&client, task, Consistency::AllowStale)).await
            {
                let outcome = std::future::ready(Ok(AttemptOutcome { receipt, is_duplicate: true }));
                self.recent_tasks.lock().insert_save(task, outcome.boxed().shared());
            }
        };
        tokio::join!(lease, load_receipt).0
    }

    pub fn clear_recent_tasks(&self) {
        *self.recent_tasks.lock() = RecentTasks::default();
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
        if let Some(save) = recent_tasks.find_save(&task) {
            return Ok((save, true));
        }
        let permit = self.pending_saves.clone().try_acquire_owned();
        let permit = permit.map_err(|_| {
            JobError::Unavailable(format!("{MAX_PENDING_SAVES} receipts are waiting to be saved"))
        })?;
        let (client, countersigner, result) =
            (self.store.client.records().clone(), self.countersigner.clone(), run.result.clone());
        let save = tokio::spawn(async move {
            let _permit = permit;
            let receipt = countersigner.countersign_result(result, is_confirmed).await?;
            retry_write(&client, &receipt).await
        });
        let save =
            save.map(|joined| joined.map_err(|error| error.to_string())?.map_err(|error| error.to_string()));
        let save = save.boxed().shared();
        recent_tasks.insert_save(task, save.clone());
        Ok((save, false))
    }
}

impl RecentTasks {
    /// Ignores a save that has failed.
    fn find_save(&self, task: &TaskId) -> Option<PendingSave> {
        let save = self.0.iter().find_map(|generation| generation.get(task));
        save.filter(|save| !matches!(save.peek(), Some(Err(_)))).cloned()
    }

    fn insert_save(&mut self, task: TaskId, save: PendingSave) {
        if self.0[0].len() >= MAX_RECENT_TASKS {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(task, save);
    }
}

async fn retry_write(client: &RecordClient, receipt: &WorkReceipt) -> Result<AttemptOutcome> {
    let (started_at, mut failure_count) = (Instant::now(), 0);
    loop {
        match write_receipt(client, receipt).await {
            Err(_) if started_at.elapsed() < SAVE_TIMEOUT => failure_count += 1,
            result => return result,
        }
        tokio::time::sleep(compute_backoff(failure_count.min(MAX_RETRY_DOUBLINGS))).await;
    }
}

async fn write_receipt(client: &RecordClient, receipt: &WorkReceipt) -> Result<AttemptOutcome> {
    let task = receipt.result().task;
    let operation = receipt.create_put(&client.get_membership());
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
