//! `jesper stat`: prints an object's size, version and metadata without reading its value.

use anyhow::Result;
use jesper_client::Address;

use crate::context::{Context, block_on_io};
use crate::output::{print_json, print_table};
use crate::rows::ObjectRow;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY
    address: Address,
}

pub fn run(Arguments { address }: Arguments, context: &Context) -> Result<()> {
    let info = block_on_io(async {
        let client = context.connect()?;
        Ok(client.get_info(client.records().resolve_lab(&address.owner).await?, &address.key).await?)
    })?;
    let row = ObjectRow::new(&info);
    if context.json {
        let mut result = serde_json::to_value(&row)?;
        result["author"] = info.header.author.to_string().into();
        result["attributes"] = serde_json::to_value(&info.metadata.system)?;
        return print_json(&result);
    }
    let fields = [
        ("size", row.size.to_string()),
        ("version", row.version.to_string()),
        ("counter", info.header.counter.to_string()),
        ("modified", row.modified),
        ("author", info.header.author.to_string()),
    ];
    let rows = fields.into_iter().map(|(name, value)| [name.to_owned(), value]);
    let attributes =
        info.metadata.system.iter().map(|(name, value)| [format!("attributes.{name}"), value.clone()]);
    let metadata = info.metadata.user.iter().map(|(name, value)| [format!("metadata.{name}"), value.clone()]);
    print_table(["key", &row.key], rows.chain(attributes).chain(metadata))
}
