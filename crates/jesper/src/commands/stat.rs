//! `jesper stat`: prints an object's size, version and metadata without reading its value.

use anyhow::Result;
use jesper_client::{MissingState, ObjectError, ReadAddress, ReadOptions};

use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output::{print_json, print_table};
use crate::rows::ObjectRow;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY or OWNER:NAMESPACE@SNAPSHOT/KEY
    address: ReadAddress,
}

pub fn run(
    Arguments { address: ReadAddress { address, snapshot } }: Arguments,
    context: &Context,
) -> Result<()> {
    let create_error = |state, version| ObjectError::from_missing_state(address.key.clone(), state, version);
    let (info, authors) = block_on_io(async {
        let client = context.connect()?;
        let owner = client.records().resolve_lab(&address.owner).await?;
        let options = ReadOptions { headers_only: true, ..ReadOptions::default() };
        let header = if let Some(name) = &snapshot {
            client.open_snapshot(owner, name).await?.get_info(&address.key).await?.header
        } else {
            let latest = client.records().get(owner, &address.key, options).await?.into_inner().records.pop();
            latest.ok_or_else(|| create_error(MissingState::Absent, 0))?.header
        };
        let authors = client.records().resolve_authors(owner, [header.author]).await;
        Ok((client.describe_header(owner, header), authors))
    })?;
    let row = ObjectRow::with_author(&info, &authors);
    if !info.header.is_live {
        let error = create_error(MissingState::Deleted, row.version);
        let message =
            format!("{error} (version {}, at {}, by {})", row.version, row.modified, row.author_name);
        return Err(ExitCode::Absent.with_message(message));
    }
    if context.json {
        let mut result = serde_json::to_value(&row)?;
        result["attributes"] = serde_json::to_value(&info.metadata.system)?;
        return print_json(&result);
    }
    let fields = [
        ("size", row.size.to_string()),
        ("version", row.version.to_string()),
        ("counter", info.header.counter.to_string()),
        ("modified", row.modified),
        ("author", info.header.author.to_string()),
        ("author_name", row.author_name),
    ];
    let rows = fields.into_iter().map(|(name, value)| [name.to_owned(), value]);
    let attributes =
        info.metadata.system.iter().map(|(name, value)| [format!("attributes.{name}"), value.clone()]);
    let metadata = info.metadata.user.iter().map(|(name, value)| [format!("metadata.{name}"), value.clone()]);
    print_table(["key", &row.key], rows.chain(attributes).chain(metadata))
}
