//! Restorations of one key, and of all keys under a prefix.

use std::time::SystemTime;

use futures::StreamExt;
use jesper_client::{
    Address, MissingState, ObjectError, Restoration, RestoreOptions, RestoreOutcome, RestoreTarget,
};
use jesper_types::KeyRange;

use crate::arguments::{KeyText, create_exclusion_error, define_arguments};
use crate::batch::ItemResult;
use crate::connection::Connection;
use crate::error::{ErrorClass, Failure, Result};
use crate::results::{Dataclass, Extended, Saved};

type RestorationOutput = Dataclass<(KeyText, &'static str, Option<u64>, Option<Extended<Saved>>)>;

define_arguments! {
    RestoreArguments { version: Option<u64>, before: Option<SystemTime>, delete: bool, dry_run: bool, trust_dates: bool }
}

impl Connection {
    pub async fn restore_key(
        &self,
        address: Address,
        arguments: RestoreArguments,
    ) -> Result<RestorationOutput> {
        self.require_writable(&address)?;
        let options = arguments.into_options(RestoreTarget::Previous)?;
        self.describe_restoration(self.client.restore(&address.key, options).await?).await
    }

    /// Returns one result per key, and the index of the failure to raise. Any failure other than a concurrent write,
    /// an ambiguous date or a purged or trimmed value is the last result.
    pub async fn restore_prefix(
        &self,
        prefix: Address,
        arguments: RestoreArguments,
    ) -> Result<(Vec<ItemResult<RestorationOutput>>, Option<usize>)> {
        self.require_writable(&prefix)?;
        if prefix.key.name().last().is_some_and(|&byte| byte != b'/') {
            return Err(Failure::from_invalid_argument(format!("prefix {prefix} must end in '/'")));
        }
        let options = arguments.into_options(RestoreTarget::Undeleted)?;
        let mut restorations = self.client.restore_range(KeyRange::prefix(prefix.key.as_bytes()), options);
        let (mut results, mut failure_index) = (Vec::new(), None);
        while let Some(restoration) = restorations.next().await {
            let is_ambiguous = matches!(restoration, Err(ObjectError::AmbiguousDate { .. }));
            let result = async { self.describe_restoration(restoration?).await }.await;
            let is_last = result.as_ref().is_err_and(|failure| {
                failure_index = Some(results.len());
                !matches!(
                    failure.class,
                    ErrorClass::Conflict { .. } | ErrorClass::NotFound { state: "purged" | "trimmed", .. }
                )
            });
            results.push(ItemResult(result));
            if is_last && !is_ambiguous {
                break;
            }
        }
        Ok((results, failure_index))
    }

    async fn describe_restoration(
        &self,
        Restoration { key, outcome, saved }: Restoration,
    ) -> Result<RestorationOutput> {
        let (outcome, source_version) = match outcome {
            RestoreOutcome::Restored { version } => ("restored", Some(version)),
            RestoreOutcome::Deleted => ("deleted", None),
            RestoreOutcome::Unchanged => ("unchanged", None),
            RestoreOutcome::NoValue => ("no_value", None),
            RestoreOutcome::Trimmed { version } => {
                return Err(ObjectError::from_missing_state(key, MissingState::Trimmed, version).into());
            }
            RestoreOutcome::Purged { version } => {
                return Err(ObjectError::from_missing_state(key, MissingState::Purged, version).into());
            }
        };
        let saved = match saved {
            Some(saved) => Some(self.finish_write(saved.into_inner(), None).await?),
            None => None,
        };
        Ok(Dataclass("Restoration", (KeyText(key.name().into()), outcome, source_version, saved)))
    }
}

impl RestoreArguments {
    fn into_options(self, default_target: RestoreTarget) -> Result<RestoreOptions> {
        let Self(version, before, deletes_newer_keys, is_dry_run, trusts_dates) = self;
        let target = match (version, before) {
            (Some(_), Some(_)) => return Err(create_exclusion_error("version", "before")),
            (None, Some(time)) if trusts_dates => RestoreTarget::DatedBefore(time),
            (None, Some(time)) => RestoreTarget::Before(time),
            _ if deletes_newer_keys => return Err(Failure::from_invalid_argument("delete needs before")),
            _ if trusts_dates => return Err(Failure::from_invalid_argument("trust_dates needs before")),
            (version, None) => version.map_or(default_target, RestoreTarget::Version),
        };
        Ok(RestoreOptions { target, deletes_newer_keys, is_dry_run })
    }
}
