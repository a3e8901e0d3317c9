//! Namespace settings: one record per namespace in the owner's `_namespaces`.

use std::time::{Duration, SystemTime};

use futures::TryStreamExt;
pub use jesper_types::Visibility;
use jesper_types::wire::{Condition, Record};
use jesper_types::{Key, LabId, NAMESPACES_NAMESPACE, NamespaceSettings as Settings, Operation, encode};

use super::{Client, ObjectError, ObjectResult};
use crate::{Consistency, Environment, Error, ReadOptions};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Namespace {
    pub name: String,
    pub visibility: Visibility,
    /// How long a version is kept after it is replaced or deleted; `None` keeps every version.
    pub retention: Option<Duration>,
    pub created_at: SystemTime,
}

impl Client {
    /// Creates a namespace in this client's lab. Succeeds without a change if it exists with `visibility`.
    pub async fn create_namespace(&self, name: &str, visibility: Visibility) -> ObjectResult<Namespace> {
        self.create_settings(name, visibility, None).await
    }

    /// Creates a namespace and its `retention` period in one write; see [`Self::set_retention`]. An existing
    /// namespace never changes, and is a conflict if its `visibility` or `retention` differs.
    pub async fn create_namespace_with_retention(
        &self,
        name: &str,
        visibility: Visibility,
        retention: Option<Duration>,
    ) -> ObjectResult<Namespace> {
        let retention_seconds = retention.map(round_up_to_seconds);
        let namespace = self.create_settings(name, visibility, retention_seconds).await?;
        if namespace.retention != retention_seconds.map(Duration::from_secs) {
            return Err(ObjectError::RetentionConflict(name.into()));
        }
        Ok(namespace)
    }

    async fn create_settings(
        &self,
        name: &str,
        visibility: Visibility,
        retention_seconds: Option<u64>,
    ) -> ObjectResult<Namespace> {
        Key::new(name, "")?;
        if is_reserved(name) {
            return Err(create_reserved_error(name));
        }
        self.update_settings(name, |current| match current {
            Some(current) if current.visibility != visibility => {
                Err(ObjectError::VisibilityConflict { name: name.into(), visibility: current.visibility })
            }
            Some(current) if !current.is_deleted => Ok(current),
            _ => Ok(Settings {
                retention_seconds,
                ..Settings::new(visibility, self.records.environment().get_wall_time())
            }),
        })
        .await
    }

    /// Sets how long replaced and deleted versions are kept, rounded up to seconds. `None` keeps them all.
    /// Any other `retention` requires the purge permission.
    pub async fn set_retention(&self, name: &str, retention: Option<Duration>) -> ObjectResult<Namespace> {
        let retention_seconds = retention.map(round_up_to_seconds);
        self.update_settings(name, |current| {
            Ok(Settings { retention_seconds, ..require_existing(name, current)? })
        })
        .await
    }

    /// Deletes a namespace that has no live key. Its old versions stay until they are purged.
    pub async fn delete_namespace(&self, name: &str) -> ObjectResult<()> {
        if self.list(self.lab(), Key::get_namespace_range(name), 1).try_next().await?.is_some() {
            return Err(ObjectError::NamespaceNotEmpty(name.into()));
        }
        self.update_settings(name, |current| {
            Ok(Settings { is_deleted: true, retention_seconds: None, ..require_existing(name, current)? })
        })
        .await?;
        self.visibilities.write().remove(name);
        Ok(())
    }

    pub async fn get_namespace(&self, owner: LabId, name: &str) -> ObjectResult<Namespace> {
        let (settings, _) = self.read_settings(owner, name).await?;
        Ok(Namespace::new(name, require_existing(name, settings)?))
    }

    /// Returns the namespaces of `owner`, sorted by name.
    pub async fn list_namespaces(&self, owner: LabId) -> ObjectResult<Vec<Namespace>> {
        let range = Key::get_namespace_range(NAMESPACES_NAMESPACE);
        let mut pages = self.records.scan_range(owner, range, u64::MAX, ReadOptions::default());
        let mut namespaces = Vec::new();
        while let Some(page) = pages.try_next().await? {
            for record in &page.records {
                let settings = decode_settings(record)?;
                if !settings.is_deleted {
                    namespaces
                        .push(Namespace::new(&String::from_utf8_lossy(record.header.key.name()), settings));
                }
            }
        }
        Ok(namespaces)
    }

    /// Returns the visibility of one of this lab's namespaces, reading it at most once.
    pub async fn get_visibility(&self, name: &str) -> ObjectResult<Visibility> {
        if let Some(visibility) = self.visibilities.read().get(name) {
            return Ok(*visibility);
        }
        let visibility = Box::pin(self.read_visibility(self.lab(), name)).await?;
        self.visibilities.write().insert(name.into(), visibility);
        Ok(visibility)
    }

    /// Reads the visibility of a namespace. No write changes it, so a possible loss matters only for its absence.
    pub async fn read_visibility(&self, owner: LabId, name: &str) -> ObjectResult<Visibility> {
        let loss = match self.get_namespace(owner, name).await {
            Err(loss @ ObjectError::Record(Error::PossibleLoss { .. })) => loss,
            result => return Ok(result?.visibility),
        };
        let options = ReadOptions { consistency: Consistency::Immutable, ..ReadOptions::default() };
        let page = self.records.get(owner, &Key::new(NAMESPACES_NAMESPACE, name)?, options).await?;
        let settings = page.get_live().map(decode_settings).transpose()?;
        Ok(require_existing(name, settings).or(Err(loss))?.visibility)
    }

    /// Returns the settings and their record's version.
    async fn read_settings(&self, owner: LabId, name: &str) -> ObjectResult<(Option<Settings>, u64)> {
        let page =
            self.records.get(owner, &Key::new(NAMESPACES_NAMESPACE, name)?, ReadOptions::default()).await?;
        let version = page.get_latest().map_or(0, |record| record.header.version);
        Ok((page.get_live().map(decode_settings).transpose()?, version))
    }

    async fn update_settings(
        &self,
        name: &str,
        update: impl Fn(Option<Settings>) -> ObjectResult<Settings>,
    ) -> ObjectResult<Namespace> {
        let key = Key::new(NAMESPACES_NAMESPACE, name)?;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let (current, version) = self.read_settings(self.lab(), name).await?;
            let settings = update(current)?;
            if current != Some(settings) {
                let operation = Operation::Put { value: encode(&settings).into(), metadata: Vec::new() };
                match self.write_record(&key, operation, Condition::Version(version)).await {
                    Err(Error::Conflict { .. }) if attempt_count < super::write::MAX_CONFLICT_ATTEMPTS => {
                        continue;
                    }
                    result => result?,
                };
            }
            self.visibilities.write().insert(name.into(), settings.visibility);
            return Ok(Namespace::new(name, settings));
        }
    }
}

impl Namespace {
    fn new(name: &str, settings: Settings) -> Self {
        Self {
            name: name.into(),
            visibility: settings.visibility,
            retention: settings.retention_seconds.map(Duration::from_secs),
            created_at: SystemTime::UNIX_EPOCH + Duration::from_micros(settings.created_at),
        }
    }
}

fn round_up_to_seconds(period: Duration) -> u64 {
    period.as_secs_f64().ceil() as u64
}

fn decode_settings(record: &Record) -> ObjectResult<Settings> {
    record.value.as_deref().and_then(Settings::from_bytes).ok_or_else(|| ObjectError::Malformed {
        key: record.header.key.clone(),
        reason: "its settings do not decode",
    })
}

pub(super) fn is_reserved(namespace: &str) -> bool {
    namespace.starts_with('_')
}

pub(super) fn create_reserved_error(namespace: &str) -> ObjectError {
    ObjectError::InvalidArgument(format!(
        "namespace {namespace:?} is reserved, like every name that starts with '_'"
    ))
}

fn require_existing(name: &str, settings: Option<Settings>) -> ObjectResult<Settings> {
    settings
        .filter(|settings| !settings.is_deleted)
        .ok_or_else(|| ObjectError::NamespaceNotFound(name.into()))
}
