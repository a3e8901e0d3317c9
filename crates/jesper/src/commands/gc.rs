//! `jesper gc`: runs one maintenance pass now, instead of waiting for the lab's nodes.

use std::time::Duration;

use anyhow::{Result, anyhow};
use jesper_client::{
    DEFAULT_UPLOAD_IDLE_TIMEOUT, Error, ObjectError, RecordClient, UncertainUploads, UploadReport,
};
use jesper_types::{MAX_REMOVED_RANGES, Permission};
use serde_json::json;

use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output::format_bytes;

#[derive(clap::Args)]
pub struct Arguments {
    /// Abort uploads that have saved no chunk for this long [default: 24h]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    upload_idle_timeout: Option<Duration>,
    /// Also remove the uploads that were unfinished during a possible loss. First end the processes that started them
    #[arg(long = "force")]
    is_forced: bool,
}

pub fn run(Arguments { upload_idle_timeout, is_forced }: Arguments, context: &Context) -> Result<()> {
    block_on_io(async {
        let client = context.connect()?;
        require_permissions(context, client.records()).await?;
        let policy = if is_forced { UncertainUploads::Remove } else { UncertainUploads::Keep };
        let UploadReport { byte_count: mut upload_bytes, uncertain_count } = client
            .collect_uploads_with(upload_idle_timeout.unwrap_or(DEFAULT_UPLOAD_IDLE_TIMEOUT), policy)
            .await?;
        let mut last_error = (uncertain_count > 0).then(|| {
            ExitCode::Unavailable.with_message(format!(
                "{uncertain_count} upload(s) stay, because they were unfinished during a possible loss and can still \
                 complete; end the processes and S3 gateways that started them, then run `jesper gc --force`"
            ))
        });
        let (mut expired_count, mut expired_bytes, mut trimmed_count) = (0, 0, 0);
        for namespace in client.list_retention_namespaces().await? {
            let report = match client.apply_retention(&namespace).await {
                Err(
                    error @ (ObjectError::DamagedSnapshot(_)
                    | ObjectError::UnconfirmedRetention(_)
                    | ObjectError::Record(Error::QuotaExceeded(_))),
                ) => {
                    last_error = Some(error.into());
                    continue;
                }
                result => result?,
            };
            if report.deferred_count > 0 {
                last_error = Some(anyhow!(
                    "{} expired versions in {} stay, because snapshots separate the old versions of their key into over \
                     {MAX_REMOVED_RANGES} ranges; delete some of those snapshots",
                    report.deferred_count,
                    namespace.name
                ));
            }
            expired_count += report.version_count;
            expired_bytes += report.byte_count;
            trimmed_count += report.trimmed_count;
            if report.is_suspended {
                eprintln!(
                    "warning: retention of {} waits until an unfinished snapshot is saved or aborted",
                    namespace.name
                );
            }
        }
        // It reads every namespace that has chunks, so its failure must not prevent retention.
        match client.finish_purges().await {
            Ok(byte_count) => upload_bytes += byte_count,
            Err(error) => last_error = last_error.or(Some(error.into())),
        }
        let text = format!(
            "removed {expired_count} expired versions ({}) and {} of abandoned uploads, and trimmed {trimmed_count} versions",
            format_bytes(expired_bytes),
            format_bytes(upload_bytes)
        );
        context.print_result(&json!({ "expired_count": expired_count, "expired_bytes": expired_bytes, "upload_bytes": upload_bytes, "trimmed_count": trimmed_count }), text)?;
        last_error.map_or(Ok(()), Err)
    })
}

/// The first writes of a pass need fewer permissions than its last ones, so the nodes would refuse it only halfway.
async fn require_permissions(context: &Context, client: &RecordClient) -> Result<()> {
    let key = context.load_config()?.secret_key.public_key();
    client.refresh_membership().await?;
    let membership = client.get_membership();
    let result = membership.authenticate(client.lab(), key).and_then(|principal| {
        membership.authorize_permission(&principal, Permission::Admin)?;
        membership.authorize_permission(&principal, Permission::Purge)
    });
    Ok(result.map_err(|error| Error::PermissionDenied(error.to_string()))?)
}
