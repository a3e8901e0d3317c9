//! `jesper locate`: shows the shard of a key and the nodes that are responsible for it.

use anyhow::Result;
use jesper_client::Address;
use jesper_types::KeyRange;

use crate::context::{Context, block_on};
use crate::output::escape_control_characters;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY; the key need not exist
    address: Address,
}

pub fn run(Arguments { address }: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        let client = context.connect()?.records().clone();
        let location =
            client.locate(client.resolve_lab(&address.owner).await?, address.key.as_bytes()).await?;
        let (membership, descriptor) = (client.get_membership(), &location.shard.descriptor);
        let (shard, range) = (location.shard.id, format_key_range(&descriptor.range));
        let writer = membership.get_node_name(&location.writer);
        let replicas = descriptor.replicas.map(|replica| membership.get_node_name(&replica.node));
        let group = descriptor.slot.is_group().then_some(descriptor.slot.id);
        let text = format!(
            "Shard:    {shard}\nKeys:     {range}\nGroup:    {}\nWriter:   {writer}\nReplicas: {}",
            group.map_or("none".into(), |id| id.to_string()),
            replicas.join(", ")
        );
        context.print_result(
            &serde_json::json!({ "shard": shard, "range": range, "group": group, "writer": writer, "replicas": replicas }),
            text,
        )
    })
}

/// Formats a tree key or range bound as `NAMESPACE/KEY`.
pub fn format_tree_key(bytes: &[u8]) -> String {
    escape_control_characters(&String::from_utf8_lossy(bytes).replacen('\0', "/", 1)).into_owned()
}

pub fn format_key_range(range: &KeyRange) -> String {
    if range.end.is_some() && *range == KeyRange::prefix(&range.start) {
        return format!("prefix \"{}\"", format_tree_key(&range.start));
    }
    let end = range.end.as_ref().map_or("end".into(), |end| format!("\"{}\"", format_tree_key(end)));
    format!("[\"{}\", {end})", format_tree_key(&range.start))
}
