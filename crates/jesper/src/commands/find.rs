//! `jesper find`: filters a proved listing by name and metadata.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use futures::TryStreamExt;
use globset::{Glob, GlobMatcher};
use jesper_client::{ObjectError, ObjectInfo, ReadAddress};
use jesper_types::KeyRange;

use super::ls::print_entry;
use crate::connection::warn_of_missing_namespace;
use crate::context::{Context, block_on};
use crate::progress::create_key_progress;
use crate::rows::RowPrinter;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/PREFIX or OWNER:NAMESPACE@SNAPSHOT/PREFIX
    address: ReadAddress,
    /// Select the keys whose part after the last `/` matches GLOB, such as '*.csv'
    #[arg(long, value_name = "GLOB", value_parser = parse_name_pattern)]
    name: Option<GlobMatcher>,
    /// Select the keys that have this metadata entry (repeatable; all must match)
    #[arg(long = "where", value_name = "NAME=VALUE", value_parser = parse_condition)]
    conditions: Vec<(String, String)>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let (mut printer, progress) = (RowPrinter::new(context), create_key_progress());
    let (source, prefix) = (&arguments.address, &arguments.address.address.key);
    block_on(async {
        let client = context.connect()?;
        let mut objects = client.open_view(source).await?.list(KeyRange::prefix(prefix.as_bytes()), u64::MAX);
        while let Some(info) = objects.try_next().await? {
            progress.inc(1);
            if arguments.is_selected(&info)? {
                // The rows show the progress from here on.
                if !progress.is_finished() {
                    progress.finish_and_clear();
                }
                print_entry(&mut printer, &info)?;
            }
        }
        if progress.position() == 0 && source.snapshot.is_none() {
            let owner = client.records().resolve_lab(&source.address.owner).await?;
            warn_of_missing_namespace(&client, owner, prefix.namespace()).await;
        }
        Ok(())
    })?;
    printer.flush()
}

impl Arguments {
    fn is_selected(&self, info: &ObjectInfo) -> Result<bool> {
        let name = info.key().name().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        if self.name.as_ref().is_some_and(|pattern| !pattern.is_match(OsStr::from_bytes(name))) {
            return Ok(false);
        }
        // Encrypted metadata would look like no match.
        if !self.conditions.is_empty() && info.is_private() && info.get_record_key().is_none() {
            return Err(ObjectError::NoDataKey(info.key().clone()).into());
        }
        Ok(self.conditions.iter().all(|(name, value)| info.metadata.user.get(name) == Some(value)))
    }
}

fn parse_name_pattern(text: &str) -> Result<GlobMatcher, String> {
    if text.contains('/') {
        return Err("the pattern applies after the last `/` of a key, so it cannot contain one".into());
    }
    Glob::new(text).map(|glob| glob.compile_matcher()).map_err(|error| error.to_string())
}

fn parse_condition(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}
