//! The operations of object clients. Each one records in the [`RetentionModel`] what must stay readable.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, TryStreamExt, future::select};
use jesper_client::{
    Client, Environment, GetOptions, ObjectError, ObjectResult, PutOptions, Saved, UncertainUploads,
    Visibility,
};
use jesper_types::{Key, KeyRange, RecordHeader};
use parking_lot::Mutex;

use super::{INLINE_LIMIT, NAMESPACE, create_object_key, get_time};
use crate::{
    checkers::RetentionModel,
    scheduler::{MILLISECOND, SECOND},
};

const KEY_COUNT: u64 = 4;

/// One client's handle to the workload.
#[derive(Clone)]
pub struct Workload {
    pub client: Client,
    pub model: Arc<Mutex<RetentionModel>>,
}

impl Workload {
    pub async fn create_namespace(self) -> ObjectResult<()> {
        let retention = Duration::from_micros(self.model.lock().retention);
        self.client.create_namespace(NAMESPACE, Visibility::Shared).await?;
        self.client.set_retention(NAMESPACE, Some(retention)).await.map(drop)
    }

    /// Repeats `operation` until the model is stopped. It cancels some calls, as a crash of the client does.
    pub async fn repeat_operation<F>(self, operation: fn(Self) -> F)
    where
        F: Future<Output = ObjectResult<()>> + Send,
    {
        while !self.model.lock().is_stopped {
            let call = operation(self.clone()).boxed();
            // Faults make calls fail. The model already has what a failed call may have changed.
            if self.generate_below(5) == 0 {
                let max_delay = MILLISECOND << self.generate_below(11);
                select(call, self.sleep_for(self.generate_below(max_delay)).boxed()).await;
            } else {
                let _ = call.await;
            }
            self.sleep_for(self.generate_below(SECOND)).await;
        }
    }

    pub async fn run_random_operation(self) -> ObjectResult<()> {
        let key = create_object_key(self.generate_below(KEY_COUNT));
        match self.generate_below(20) {
            0..=2 => self.put_value(key, false).await,
            3..=5 => self.put_value(key, true).await,
            6 | 7 => self.delete_value(key).await,
            8 | 9 => self.upload_parts(key).await,
            10 => self.create_snapshot().await,
            12..18 => self.append_value(key).await,
            18.. => self.resume_put(key).await,
            _ => self.delete_snapshot().await,
        }
    }

    pub async fn put_value(self, key: Key, is_chunked: bool) -> ObjectResult<()> {
        let value = self.generate_value().repeat(1 + usize::from(is_chunked));
        self.record_write(&key, Some(value.clone()), self.client.put(&key, value)).await
    }

    pub async fn append_or_replace_value(self) -> ObjectResult<()> {
        let key = create_object_key(0);
        if self.generate_below(16) == 0 {
            self.put_value(key, true).await
        } else {
            self.append_value(key).await
        }
    }

    /// Writes and purges a key whose latest version usually has chunks.
    pub async fn reuse_chunks(self) -> ObjectResult<()> {
        let key = create_purged_key();
        let is_live = self.read_latest_header(&key).await?.is_some_and(|header| header.is_live);
        match self.generate_below(if is_live { 12 } else { 2 }) {
            0 => self.put_value(key, true).await,
            1 => self.resume_put(key).await,
            2 => self.client.purge(&key).await.map(drop),
            _ => self.append_value(key).await,
        }
    }

    /// Interrupts a put before its manifest, and repeats it with the same or another value, possibly after its expiry.
    async fn resume_put(self, key: Key) -> ObjectResult<()> {
        let directory = tempfile::tempdir()?;
        let client = self.client.clone().with_resume_directory(directory.path());
        let mut value = self.generate_value().repeat(2);
        drop(client.stage_stream(&key, &*value, &PutOptions::default()).await?);
        let idle_timeout = self.model.lock().upload_idle_timeout;
        self.sleep_for(self.generate_below(idle_timeout * 5 / 4)).await;
        value[0] ^= u8::from(self.generate_below(3) == 0);
        self.record_write(&key, Some(value.clone()), client.put(&key, value)).await?;
        self.model.lock().repeated_put_count += 1;
        Ok(())
    }

    /// Appends up to two values to the current one, with a pause between its chunks and its manifest.
    pub async fn append_value(self, key: Key) -> ObjectResult<()> {
        let object = self.client.get(self.client.lab(), &key).await?;
        let suffix = self.generate_value().repeat(self.generate_below(3) as usize);
        let value = [&object.read_all().await?, &suffix[..]].concat();
        let Some(staged) = object.stage_append(&*suffix).await? else { return Ok(()) };
        let max_pause = MILLISECOND << self.generate_below(14);
        self.sleep_for(self.generate_below(max_pause)).await;
        self.record_write(&key, Some(value), staged.commit(PutOptions::default())).await?;
        self.model.lock().append_count += 1;
        Ok(())
    }

    pub async fn delete_value(self, key: Key) -> ObjectResult<()> {
        self.record_write(&key, None, self.client.delete(&key)).await
    }

    /// Runs one pass of each collector.
    pub async fn collect_garbage(self) -> ObjectResult<()> {
        let idle_timeout = Duration::from_micros(self.model.lock().upload_idle_timeout);
        let is_forced = self.model.lock().removes_uncertain_uploads;
        let policy = if is_forced { UncertainUploads::Remove } else { UncertainUploads::Keep };
        let result = self.client.collect_uploads_with(idle_timeout, policy).await;
        for namespace in self.client.list_namespaces(self.client.lab()).await? {
            self.client.apply_retention(&namespace).await?;
        }
        result.map(drop)
    }

    /// Reads every saved value that is not yet known to be removed.
    pub async fn read_values(self) -> ObjectResult<()> {
        let versions = self.model.lock().list_remaining_versions();
        let reads = versions.into_iter().map(|(key, version)| self.read_value(key, version));
        futures::future::join_all(reads).await.into_iter().collect()
    }

    async fn read_value(&self, key: Key, version: u64) -> ObjectResult<()> {
        let options = GetOptions { version: Some(version), ..GetOptions::default() };
        let read = async { self.client.get_with(self.client.lab(), &key, options).await?.read_all().await };
        let value = match read.await {
            Ok(value) => Some(value),
            Err(
                ObjectError::Missing { .. }
                | ObjectError::VersionRemoved { .. }
                | ObjectError::Malformed { .. },
            ) => None,
            Err(error) => return Err(error),
        };
        // An interrupted purge has no known version, so there only the loss of a retained version's chunk counts.
        if value.is_none()
            && key == create_purged_key()
            && self.read_latest_header(&key).await?.is_some_and(|latest| latest.is_removed(version))
        {
            self.model.lock().forget_value(&(key, version));
            return Ok(());
        }
        self.model.lock().record_read((key, version), value.as_deref(), get_time(&self.client));
        Ok(())
    }

    async fn read_latest_header(&self, key: &Key) -> ObjectResult<Option<RecordHeader>> {
        let range = KeyRange::point(key.as_bytes());
        self.client.list_headers(self.client.lab(), range, 1, true).try_next().await
    }

    /// Uploads three parts with pauses that can each exceed the idle timeout, and saves the last two.
    async fn upload_parts(self, key: Key) -> ObjectResult<()> {
        let idle_timeout = self.model.lock().upload_idle_timeout;
        let mut step_times = vec![get_time(&self.client)];
        let upload = self.client.create_upload(&key, PutOptions::default()).await?;
        let values = [(); 3].map(|()| self.generate_value());
        let mut parts = Vec::new();
        let mut max_idle_time = 0;
        for value in &values {
            self.sleep_for(self.generate_below(idle_timeout * 5 / 4)).await;
            step_times.push(get_time(&self.client));
            parts.push(upload.write_part(value.as_slice()).await?);
            max_idle_time = max_idle_time.max(get_time(&self.client) - step_times[parts.len() - 1]);
        }
        let write = upload.complete(&parts[1..], PutOptions::default());
        let result = self.record_write(&key, Some(values[1..].concat()), write).await;
        if matches!(result, Err(ObjectError::UploadNotOpen(_))) {
            let idle_time = max_idle_time.max(get_time(&self.client) - step_times[parts.len()]);
            self.model.lock().aborted_idle_times.push(idle_time);
        }
        result
    }

    async fn create_snapshot(self) -> ObjectResult<()> {
        let name = format!("s{}", self.generate_below(u64::MAX));
        self.client.create_snapshot(&name, Some(NAMESPACE)).await?;
        let versions = self.list_snapshot_versions(&name).await?;
        self.model.lock().record_snapshot(name, versions);
        Ok(())
    }

    pub async fn list_snapshot_versions(&self, name: &str) -> ObjectResult<Vec<(Key, u64)>> {
        let snapshot = self.client.open_snapshot(self.client.lab(), name).await?;
        let objects = snapshot.list(Key::get_namespace_range(NAMESPACE));
        objects.map_ok(|info| (info.header.key, info.header.version)).try_collect().await
    }

    async fn delete_snapshot(self) -> ObjectResult<()> {
        let Some(name) = self.model.lock().release_snapshot(get_time(&self.client)) else { return Ok(()) };
        self.client.delete_snapshot(&name).await
    }

    async fn record_write(
        &self,
        key: &Key,
        value: Option<Vec<u8>>,
        write: impl Future<Output = ObjectResult<Saved>>,
    ) -> ObjectResult<()> {
        let index = self.model.lock().start_write(key.clone(), get_time(&self.client));
        let version = write.await?.header.version;
        self.model.lock().finish_write(index, version, value);
        Ok(())
    }

    async fn sleep_for(&self, duration: u64) {
        self.client.records().environment().sleep_until(get_time(&self.client) + duration).await;
    }

    fn generate_value(&self) -> Vec<u8> {
        format!("{:0INLINE_LIMIT$x}", self.generate_below(u64::MAX)).into()
    }

    fn generate_below(&self, limit: u64) -> u64 {
        self.client.records().environment().generate_random() % limit
    }
}

fn create_purged_key() -> Key {
    create_object_key(KEY_COUNT)
}
