//! `jesper cp` and `jesper mv`: copy values within the pool. Records share no chunks, so the bytes pass through
//! this client.

use std::future::ready;
use std::sync::Arc;

use anyhow::{Context as _, Result};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use jesper_client::{
    Address, CHUNK_BYTES, Client, Error, MAX_CHUNKS_IN_FLIGHT, MissingState, ObjectError, ObjectInfo,
    ObjectView, PutOptions, ReadAddress, Visibility, format_key,
};
use jesper_types::wire::Condition;
use jesper_types::{Key, KeyRange};
use serde_json::json;
use tokio::sync::Semaphore;

use crate::connection::build_directory_prefix;
use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output::{escape_control_characters, format_bytes, print_json, print_line};
use crate::progress::create_byte_progress;
use crate::rows::{ObjectRow, add_key_fields, ignore_closed_stdout};

const MAX_COPIES_IN_FLIGHT: usize = 1024;
/// A copy holds this many bytes at most, for its download and again for its upload.
const MAX_BYTES_PER_COPY: usize = MAX_CHUNKS_IN_FLIGHT * CHUNK_BYTES;
const MAX_BYTES_IN_FLIGHT: usize = 4 * MAX_BYTES_PER_COPY;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY. cp also reads other labs, and OWNER:NAMESPACE@SNAPSHOT/KEY
    source: ReadAddress,
    /// OWNER:NAMESPACE/KEY in your lab. If it ends in `/`, a single key keeps its name there
    destination: Address,
    /// Treat SOURCE as a directory, whose keys go under DESTINATION. mv does that unless SOURCE is a key
    #[arg(short, long)]
    recursive: bool,
    /// Skip each key whose destination has a value. mv deletes a source that equals its destination
    #[arg(long)]
    no_clobber: bool,
    /// Print what would change, and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Copy,
    Move,
}

struct Copier {
    client: Client,
    source_view: ObjectView,
    arguments: Arguments,
    mode: Mode,
    byte_permits: Semaphore,
    progress: indicatif::ProgressBar,
}

enum Outcome {
    Saved(Box<ObjectInfo>),
    Planned { source: Key, destination: Key },
    Skipped,
}

/// Each source object with its destination key.
type Plan = BoxStream<'static, Result<(ObjectInfo, Key)>>;

pub fn run(arguments: Arguments, mode: Mode, context: &Context) -> Result<()> {
    block_on_io(async {
        if mode == Mode::Move {
            let ReadAddress { address, snapshot } = &arguments.source;
            if let Some(name) = snapshot {
                return Err(ExitCode::Usage.with_message(format!("snapshot {name:?} is read-only; use cp")));
            }
            context.connect_as_owner(address).await?;
        }
        let client = context.connect_as_owner(&arguments.destination).await?;
        let visibility = client.get_visibility(arguments.destination.key.namespace()).await?;
        let source_view = client.open_view(&arguments.source).await?;
        let plan = plan_copies(&client, &source_view, &arguments, mode).await?;
        let progress = create_byte_progress(None);
        let mut may_warn = visibility == Visibility::Shared;
        let plan = plan.inspect_ok(|(info, key)| {
            if info.get_record_key().is_some() && std::mem::take(&mut may_warn) {
                progress.suspend(|| {
                    eprintln!("warning: the source is private, and every lab can read {}", key.namespace())
                });
            }
        });
        let copier = Arc::new(Copier {
            client,
            source_view,
            arguments,
            mode,
            byte_permits: Semaphore::new(MAX_BYTES_IN_FLIGHT),
            progress: progress.clone(),
        });
        let copies = plan.map_ok(|(info, key)| {
            let task = tokio::spawn(copier.clone().transfer_object(info, key));
            async { task.await? }
        });
        report_outcomes(context, &copier, copies.try_buffer_unordered(MAX_COPIES_IN_FLIGHT)).await
    })
}

async fn plan_copies(client: &Client, view: &ObjectView, arguments: &Arguments, mode: Mode) -> Result<Plan> {
    let (source, destination) = (&arguments.source.address.key, &arguments.destination.key);
    let is_same_state = matches!(view, ObjectView::Current { owner, .. } if *owner == client.lab());
    let (source_directory, destination_directory) =
        (build_directory_prefix(source)?, build_directory_prefix(destination)?);
    let (single, is_removed_key) = match *source == source_directory {
        true => (None, false),
        false => match view.get_info(source).await {
            Err(ObjectError::Missing { state, .. }) => (None, state != MissingState::Absent),
            result => (Some(result?), false),
        },
    };
    let range = KeyRange::prefix(source_directory.as_bytes());
    let selects_directory =
        (arguments.recursive || single.is_none()) && view.list(range.clone(), 1).try_next().await?.is_some();
    if single.is_none() && !selects_directory {
        return Err(ExitCode::Absent.with_message(format!("no key matches {}", arguments.source)));
    }
    if selects_directory && !arguments.recursive && mode == Mode::Copy {
        return Err(
            ExitCode::Usage.with_message(format!("{} is a directory; pass --recursive", arguments.source))
        );
    }
    // This can be the repetition of a command that has moved only the key.
    if selects_directory && !arguments.recursive && is_removed_key {
        return Err(ExitCode::Usage.with_message(format!(
            "{} is both a deleted key and a directory; add a final / to SOURCE to move the directory",
            arguments.source
        )));
    }
    let single_key = if *destination == destination_directory {
        // The keys `a` and `a/a` would have the same destination.
        if single.is_some() && selects_directory {
            return Err(ExitCode::Usage.with_message(format!(
                "{} is both a key and a directory; add a final / to SOURCE, or give DESTINATION a name without one",
                arguments.source
            )));
        }
        let name = source.name().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        Key::new(destination.namespace(), [destination.name(), name].concat())?
    } else {
        destination.clone()
    };
    // A copy could otherwise replace a source that is not read yet, or be listed as a source itself.
    let are_overlapping = (single.is_some() && single_key == *source)
        || (selects_directory && range.overlaps(&KeyRange::prefix(destination_directory.as_bytes())));
    if is_same_state && are_overlapping {
        let Arguments { source, destination, .. } = arguments;
        return Err(ExitCode::Usage
            .with_message(format!("{source} and {destination} overlap; use a third directory in between")));
    }
    let objects = if selects_directory { view.list(range, u64::MAX) } else { stream::empty().boxed() };
    let below = objects.err_into().and_then(move |info| {
        let suffix = &info.key().name()[source_directory.name().len()..];
        let key =
            Key::new(destination_directory.namespace(), [destination_directory.name(), suffix].concat());
        ready(key.map(|key| (info, key)).map_err(|error| ObjectError::from(error).into()))
    });
    // The marker of the source directory has no key in a namespace's root.
    let below = below.try_filter(|(info, key)| ready(!key.name().is_empty() || info.size > 0));
    Ok(stream::iter(single.map(|info| Ok((info, single_key)))).chain(below).boxed())
}

impl Copier {
    async fn transfer_object(self: Arc<Self>, info: ObjectInfo, destination: Key) -> Result<Outcome> {
        let (client, source, version) = (&self.client, info.key().clone(), info.header.version);
        let mut existing_copy = None;
        if self.arguments.no_clobber {
            match client.get_info(client.lab(), &destination).await {
                Err(ObjectError::Missing { .. }) => {}
                result => match Box::pin(self.find_moved_copy(&info, result?)).await? {
                    None => return Ok(Outcome::Skipped),
                    copy => existing_copy = copy,
                },
            }
        }
        if self.arguments.dry_run {
            return Ok(Outcome::Planned { source, destination });
        }
        let result = match existing_copy {
            Some(copy) => Box::pin(self.rewrite_copy(info, copy)).await,
            None => {
                let condition =
                    if self.arguments.no_clobber { Condition::NotLive } else { Condition::Always };
                match Box::pin(self.copy_object(info.clone(), &destination, condition)).await {
                    // The copy of an interrupted command can arrive late.
                    Err(ObjectError::Record(Error::Conflict { .. })) if self.arguments.no_clobber => {
                        let existing = client.get_info(client.lab(), &destination).await?;
                        let Some(copy) = Box::pin(self.find_moved_copy(&info, existing)).await? else {
                            return Ok(Outcome::Skipped);
                        };
                        Box::pin(self.rewrite_copy(info, copy)).await
                    }
                    result => result,
                }
            }
        };
        let copy = result.with_context(|| format!("cannot copy {}", format_key(&source)))?;
        if self.mode == Mode::Move {
            jesper_types::test_hooks::reach_pause_point("before-move-deletion");
            // The condition keeps a value that was written after the copied one.
            let deletion = client.delete_if(&source, Condition::Version(version)).await;
            deletion.with_context(|| format!("{} is copied, but not deleted", format_key(&source)))?;
        }
        Ok(Outcome::Saved(Box::new(copy)))
    }

    /// Returns `existing` if this is a move and it equals `source`, as the copy of an interrupted move does.
    async fn find_moved_copy(&self, source: &ObjectInfo, existing: ObjectInfo) -> Result<Option<ObjectInfo>> {
        if self.mode != Mode::Move || (source.size, &source.metadata) != (existing.size, &existing.metadata) {
            return Ok(None);
        }
        let _permits =
            self.byte_permits.acquire_many(source.size.min(MAX_BYTES_PER_COPY as u64) as u32).await;
        let hash_value = async |info: &ObjectInfo| {
            let (object, mut hasher) =
                (self.client.open_object(info.clone()).await?, Box::new(blake3::Hasher::new()));
            let mut pieces = std::pin::pin!(object.stream_all());
            while let Some(piece) = pieces.try_next().await? {
                hasher.update(&piece);
            }
            Ok::<_, ObjectError>(hasher.finalize())
        };
        let (source_hash, existing_hash) = tokio::try_join!(hash_value(source), hash_value(&existing))?;
        Ok((source_hash == existing_hash).then_some(existing))
    }

    /// Gives `copy`, which equals `source`, a new version. A concurrent move of `copy` then cannot delete it, although
    /// that move may have accepted `source` as its own copy.
    async fn rewrite_copy(&self, source: ObjectInfo, copy: ObjectInfo) -> Result<ObjectInfo, ObjectError> {
        let (destination, condition) = (copy.key().clone(), Condition::Version(copy.header.version));
        let options = PutOptions { condition, metadata: copy.metadata.clone(), visibility: None };
        // An empty append reuses the chunks.
        let Some(staged) = self.client.open_object(copy).await?.stage_append(&[][..]).await? else {
            return self.copy_object(source, &destination, condition).await;
        };
        let saved = staged.commit(options).await?;
        Ok(self.client.describe_header(self.client.lab(), saved.into_inner().header))
    }

    async fn copy_object(
        &self,
        info: ObjectInfo,
        destination: &Key,
        condition: Condition,
    ) -> Result<ObjectInfo, ObjectError> {
        let _permits = self.byte_permits.acquire_many(info.size.min(MAX_BYTES_PER_COPY as u64) as u32).await;
        let object = self.source_view.open_object(info).await?;
        let options = PutOptions { condition, metadata: object.info.metadata.clone(), visibility: None };
        let pieces = object.stream_all().inspect_ok(|piece| self.progress.inc(piece.len() as u64));
        let reader = tokio_util::io::StreamReader::new(pieces.map_err(std::io::Error::other));
        let saved =
            self.client.put_stream(destination, reader, options).await.map_err(|error| match error {
                ObjectError::Io(error) => error.downcast().unwrap_or_else(ObjectError::Io),
                error => error,
            })?;
        Ok(self.client.describe_header(self.client.lab(), saved.into_inner().header))
    }
}

async fn report_outcomes(
    context: &Context,
    copier: &Copier,
    mut outcomes: impl futures::Stream<Item = Result<Outcome>> + Unpin,
) -> Result<()> {
    let (verb, participle) = if copier.mode == Mode::Move { ("move", "moved") } else { ("copy", "copied") };
    let (mut saved_count, mut byte_count, mut skipped_count) = (0u64, 0, 0u64);
    while let Some(outcome) = outcomes.next().await {
        match outcome.with_context(|| format!("stopped after {saved_count} keys were {participle}"))? {
            Outcome::Saved(info) => {
                (saved_count, byte_count) = (saved_count + 1, byte_count + info.size);
                if context.json {
                    print_json(&ObjectRow::new(&info)).or_else(ignore_closed_stdout)?;
                }
            }
            Outcome::Planned { source, destination } => {
                let row =
                    add_key_fields(&destination, json!({ "source": format_key(&source), "dry_run": true }));
                let text = format!("would {verb} {} to {}", format_key(&source), format_key(&destination));
                context.print_result(&row, escape_control_characters(&text))?;
            }
            Outcome::Skipped => skipped_count += 1,
        }
    }
    copier.progress.finish_and_clear();
    if context.json || copier.arguments.dry_run {
        return Ok(());
    }
    print_line(format_args!(
        "{saved_count} {participle} ({}), {skipped_count} skipped",
        format_bytes(byte_count)
    ))
}
