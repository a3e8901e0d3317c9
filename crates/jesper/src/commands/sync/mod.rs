//! `jesper sync`: copies a directory to or from the pool.
//!
//! Each object carries its file's checksum, so a second run skips what the first one finished.

mod attributes;
mod comparison;
mod deletion_guard;
mod download;
mod exclusions;
mod key_suffixes;
mod mount_points;
mod partial_file;
mod paths;
mod piece_log;
mod source_check;
mod source_volumes;
mod state;
mod upload;

use std::ffi::{OsStr, OsString};
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use indicatif::ProgressBar;
use jesper_client::{AddressError, CHUNK_BYTES, MAX_CHUNKS_IN_FLIGHT, ObjectError, ReadAddress};
pub use paths::prepare_destination;
use serde::Serialize;
use tokio::runtime::{self, Runtime};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use self::exclusions::Exclusions;
use super::snapshot::select_snapshot;
use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output::{escape_control_characters, format_bytes};
use crate::progress::create_byte_progress;

/// The most file bytes that all concurrent transfers together hold.
const MAX_BYTES_IN_FLIGHT: usize = 4 * MAX_CHUNKS_IN_FLIGHT * CHUNK_BYTES;
const MAX_TRANSFERS: i64 = 4096;
/// With a thread per small file, wake-ups and directory locks take most of the CPU time.
const SMALL_FILE_THREAD_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// A local directory or OWNER:NAMESPACE[@SNAPSHOT]/PREFIX. Write a local name that has a colon as ./NAME
    source: OsString,
    /// OWNER:NAMESPACE/PREFIX for a local source, and a local directory otherwise
    destination: OsString,
    /// Download from the owner's snapshot NAME
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    /// Neither copy nor delete what matches GLOB, such as '*.tmp', '.git/' or '/logs/*.txt' (repeatable)
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args, Clone, Copy)]
struct Options {
    /// Also delete what the source does not have, unless a file fails
    #[arg(long)]
    delete: bool,
    /// With --delete, also delete the keys of an empty, unmounted or replaced source directory
    #[arg(long, requires = "delete")]
    force: bool,
    /// Print what would change, and change nothing
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Also read the files that have not changed since the last run
    #[arg(short, long)]
    checksum: bool,
    /// Also upload the targets of symbolic links that leave the source directory
    #[arg(short = 'L', long)]
    follow_symlinks: bool,
    /// Number of files to transfer concurrently
    #[arg(long, value_name = "N", default_value_t = 2048, value_parser = clap::value_parser!(u16).range(1..=MAX_TRANSFERS))]
    transfers: u16,
}

/// What a transfer did, or with `--dry-run` would do.
enum Outcome {
    Copied {
        byte_count: u64,
    },
    /// The contents were equal, and the modification time or the executable bit was copied.
    AttributesUpdated {
        byte_count: u64,
    },
    Unchanged,
    Deleted,
    /// The transfer runs again later.
    Deferred,
}

#[derive(Default, Serialize)]
struct Summary {
    copied_count: u64,
    copied_bytes: u64,
    /// The files whose contents were equal.
    unchanged_count: u64,
    /// Those of the unchanged files whose attributes were copied.
    attributes_updated_count: u64,
    deleted_count: u64,
    ignored_count: u64,
    failed_count: u64,
    dry_run: bool,
}

/// Runs transfers concurrently within the count and memory limits, and counts their outcomes.
struct TransferQueue {
    options: Options,
    context: Context,
    progress: ProgressBar,
    tasks: JoinSet<(Vec<u8>, Result<Outcome>)>,
    byte_permits: Arc<Semaphore>,
    summary: Summary,
    first_error: Option<anyhow::Error>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let Arguments { source, destination, snapshot, exclude, options } = arguments;
    let exclusions = Exclusions::parse(&exclude)?;
    block_on_io(async {
        let queue = match (parse_address(&source)?, parse_address(&destination)?) {
            (None, Some(_)) if snapshot.is_some() => Err(ExitCode::Usage.with_message("--snapshot needs a SOURCE in the pool")),
            (None, Some(ReadAddress { snapshot: Some(name), .. })) => Err(ExitCode::Usage.with_message(AddressError::UnexpectedSnapshot(name))),
            (None, Some(ReadAddress { address, .. })) => upload::upload_directory(context, options, &exclusions, source.as_ref(), &address).await,
            (Some(address), None) => {
                let source = select_snapshot(address, snapshot)?;
                download::download_prefix(context, options, exclusions, &source, destination.as_ref()).await
            }
            _ => Err(ExitCode::Usage.with_message(
                "one of SOURCE and DESTINATION must be a local directory, and the other OWNER:NAMESPACE/PREFIX; `jesper cp -r` copies within the pool",
            )),
        };
        queue?.print_summary()
    })
}

impl TransferQueue {
    fn new(context: &Context, options: Options, total_bytes: Option<u64>) -> Self {
        Self {
            options,
            context: context.clone(),
            progress: if options.dry_run { ProgressBar::hidden() } else { create_byte_progress(total_bytes) },
            tasks: JoinSet::new(),
            byte_permits: Arc::new(Semaphore::new(MAX_BYTES_IN_FLIGHT)),
            summary: Summary { dry_run: options.dry_run, ..Summary::default() },
            first_error: None,
        }
    }

    /// Starts the transfer of the file `name` of `size` bytes as soon as the limits allow it.
    async fn start_transfer(
        &mut self,
        name: &[u8],
        size: u64,
        transfer: impl Future<Output = Result<Outcome>> + Send + 'static,
    ) -> Result<()> {
        let permit_count = size.min((MAX_CHUNKS_IN_FLIGHT * CHUNK_BYTES) as u64) as u32;
        while self.tasks.len() >= usize::from(self.options.transfers)
            || self.byte_permits.available_permits() < permit_count as usize
        {
            self.join_transfer().await?;
        }
        jesper_types::test_hooks::reach_pause_point("before-sync-transfer");
        let permits = self.byte_permits.clone().try_acquire_many_owned(permit_count)?;
        let name = name.to_vec();
        self.tasks.spawn(async move {
            let _permits = permits;
            (name, transfer.await)
        });
        Ok(())
    }

    async fn join_all_transfers(&mut self) -> Result<()> {
        while !self.tasks.is_empty() {
            self.join_transfer().await?;
        }
        Ok(())
    }

    async fn join_transfer(&mut self) -> Result<()> {
        let Some((name_bytes, result)) = self.tasks.join_next().await.transpose()? else { return Ok(()) };
        let name = String::from_utf8_lossy(&name_bytes).into_owned();
        let action = match result {
            Ok(Outcome::Copied { byte_count }) => {
                self.summary.copied_count += 1;
                self.summary.copied_bytes += byte_count;
                "copy"
            }
            Ok(Outcome::AttributesUpdated { byte_count }) => {
                self.summary.unchanged_count += 1;
                self.summary.attributes_updated_count += 1;
                self.summary.copied_bytes += byte_count;
                "update"
            }
            Ok(Outcome::Deferred) => return Ok(()),
            Ok(Outcome::Deleted) => {
                self.summary.deleted_count += 1;
                "delete"
            }
            Ok(Outcome::Unchanged) => {
                self.summary.unchanged_count += 1;
                return Ok(());
            }
            Err(error) => return self.record_failure(error.context(name)),
        };
        if self.options.dry_run {
            let text = format!("would {action} {}", escape_control_characters(&name));
            let mut row = serde_json::json!({ "action": action, "path": name });
            if name.as_bytes() != name_bytes {
                row["path_hex"] = hex::encode(name_bytes).into();
            }
            self.context.print_result(&row, text)?;
        }
        Ok(())
    }

    /// Continues after an error of one file. An error of the pool would repeat for every file, so it is returned.
    fn record_failure(&mut self, error: anyhow::Error) -> Result<()> {
        if matches!(error.downcast_ref(), Some(ObjectError::Record(_) | ObjectError::NoDataKey(_))) {
            return Err(
                error.context(format!("sync stopped after copying {} files", self.summary.copied_count))
            );
        }
        self.print_warning(&format!("{error:#}"));
        self.summary.failed_count += 1;
        self.first_error.get_or_insert(error);
        Ok(())
    }

    fn print_warning(&self, message: &str) {
        self.progress.suspend(|| eprintln!("warning: {}", escape_control_characters(message)));
    }

    /// Returns whether `--delete` applies. After a failure, the source is not known completely.
    fn should_delete(&self) -> bool {
        self.options.delete && self.first_error.is_none()
    }

    fn print_summary(self) -> Result<()> {
        self.progress.finish_and_clear();
        let Summary {
            copied_count,
            copied_bytes,
            unchanged_count,
            attributes_updated_count,
            deleted_count,
            ignored_count,
            failed_count,
            dry_run,
        } = self.summary;
        let updated = match attributes_updated_count {
            0 => String::new(),
            count => format!(" ({count} with updated attributes)"),
        };
        let text = format!(
            "{}{copied_count} copied ({}), {unchanged_count} unchanged{updated}, {deleted_count} deleted, \
             {ignored_count} ignored, {failed_count} failed",
            if dry_run { "dry run: " } else { "" },
            format_bytes(copied_bytes),
        );
        let printed = self.context.print_result(&self.summary, text);
        self.first_error
            .map_or(printed, |error| Err(error.context(format!("{failed_count} files failed; the first"))))
    }
}

/// Returns `None` for a local path, which has no colon before its first slash.
fn parse_address(argument: &OsStr) -> Result<Option<ReadAddress>> {
    let text =
        argument.to_str().filter(|text| text.split('/').next().is_some_and(|first| first.contains(':')));
    text.map(|text| {
        text.parse()
            .map_err(|error| ExitCode::Usage.with_message(format!("invalid address {text:?}: {error}")))
    })
    .transpose()
}

/// Runs the file system calls for a file of `file_size` bytes outside the async worker threads. A large
/// file gets its own thread, and [`MAX_BYTES_IN_FLIGHT`] limits the number of those.
async fn run_blocking<T: Send + 'static>(
    file_size: u64,
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    static SMALL_FILE_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
        let runtime =
            runtime::Builder::new_current_thread().max_blocking_threads(SMALL_FILE_THREAD_COUNT).build();
        runtime.expect("a runtime without drivers needs no system resource")
    });
    match is_small_file(file_size) {
        true => SMALL_FILE_THREADS.spawn_blocking(function).await?,
        false => tokio::task::spawn_blocking(function).await?,
    }
}

/// Returns whether a file of `size` bytes fits one record.
fn is_small_file(size: u64) -> bool {
    size < CHUNK_BYTES as u64
}
