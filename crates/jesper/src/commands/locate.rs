//! `jesper locate`: shows the shard of a key and the nodes that are responsible for it.

use anyhow::Result;
use futures::future::join_all;
use jesper_client::{Address, Location, RecordClient};
use jesper_types::status::ShardStatus;
use jesper_types::{Key, KeyRange};

use crate::context::{Context, block_on};

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY; the key need not exist
    address: Address,
    /// Also ask each replica whether it has the shard's latest saved write
    #[arg(long)]
    lag: bool,
}

pub fn run(Arguments { address, lag }: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        let client = context.connect()?.records().clone();
        let location =
            client.locate(client.resolve_lab(&address.owner).await?, address.key.as_bytes()).await?;
        let (membership, descriptor) = (client.get_membership(), &location.shard.descriptor);
        let (shard, range) = (location.shard.id, format_key_range(&descriptor.range));
        let writer = membership.get_node_name(&location.writer);
        let preferred_writer =
            membership.list_writers(descriptor).first().map(|node| membership.get_node_name(node));
        let preference = (preferred_writer.iter().find(|name| **name != writer))
            .map_or(String::new(), |name| format!(" ({name} is preferred)"));
        let replicas = descriptor.replicas.map(|replica| membership.get_node_name(&replica.node));
        let group = descriptor.slot.is_group().then_some(descriptor.slot.id);
        let mut text = format!(
            "Shard:    {shard}\nKeys:     {range}\nGroup:    {}\nWriter:   {writer}{preference}\nReplicas: {}",
            group.map_or("none".into(), |id| id.to_string()),
            replicas.join(", ")
        );
        let mut row = serde_json::json!({
            "shard": shard,
            "range": range,
            "group": group,
            "writer": writer,
            "preferred_writer": preferred_writer,
            "replicas": replicas,
        });
        if lag {
            let names = list_lagging_replicas(&client, &location).await;
            text +=
                &format!("\nLagging:  {}", if names.is_empty() { "none".into() } else { names.join(", ") });
            row["lagging_replicas"] = names.into();
        }
        context.print_result(&row, text)
    })
}

/// Returns the names of the replicas that do not answer, are catching up, or lack the certified head of `location`.
async fn list_lagging_replicas(client: &RecordClient, location: &Location) -> Vec<String> {
    let is_current = |copy: &ShardStatus| {
        copy.id == location.shard.id
            && !copy.is_catching_up
            && copy.certified_counter >= Some(location.counter)
    };
    let checks = location.shard.descriptor.replicas.map(|replica| async move {
        let status = client.get_node_status(replica.node).await;
        let is_lagging = !status.is_ok_and(|status| status.shards.iter().any(is_current));
        is_lagging.then(|| client.get_membership().get_node_name(&replica.node))
    });
    join_all(checks).await.into_iter().flatten().collect()
}

/// Formats a tree key or range bound for a JSON string. Only a valid UTF-8 key becomes `NAMESPACE/KEY`. Other bytes
/// are escaped and have no slash, so no two inputs have the same result.
pub fn format_exact_tree_key(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if Key::from_bytes(bytes.to_vec()).is_ok() => text.replacen('\0', "/", 1),
        _ => escape_tree_key(bytes),
    }
}

/// As [`format_exact_tree_key`], for text: it also escapes a key with an invisible character or a double quote.
pub fn format_tree_key(bytes: &[u8]) -> String {
    let text = format_exact_tree_key(bytes);
    let visible = text.replace(['\\', '\''], "");
    if visible.escape_debug().eq(visible.chars()) { text } else { escape_tree_key(bytes) }
}

fn escape_tree_key(bytes: &[u8]) -> String {
    bytes.escape_ascii().to_string().replace('/', r"\x2f")
}

pub fn format_key_range(range: &KeyRange) -> String {
    if range.end.is_some() && *range == KeyRange::prefix(&range.start) {
        return format!("prefix \"{}\"", format_tree_key(&range.start));
    }
    let end = range.end.as_ref().map_or("end".into(), |end| format!("\"{}\"", format_tree_key(end)));
    format!("[\"{}\", {end})", format_tree_key(&range.start))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn different_bytes_never_have_the_same_text() {
        let pieces: [&[u8]; 11] =
            [b"", b"a", b"\0", b"/", b"\\", b"n", b"\n", b"x2f", b"\"", b"\xff", "\u{fffd}".as_bytes()];
        let mut inputs = HashSet::from([Vec::new()]);
        for _ in 0..4 {
            inputs = inputs.iter().flat_map(|input| pieces.map(|piece| [input, piece].concat())).collect();
        }
        for format_bytes in [format_exact_tree_key, format_tree_key] {
            let texts = HashSet::<_>::from_iter(inputs.iter().map(|input| format_bytes(input)));
            assert_eq!(texts.len(), inputs.len());
        }
    }

    #[test]
    fn text_shows_only_visible_keys_unescaped() {
        assert_eq!(format_tree_key("raw\0it's a\\b/ü".as_bytes()), "raw/it's a\\b/ü");
        assert_eq!(format_tree_key("raw\0a\u{200b}".as_bytes()), r"raw\x00a\xe2\x80\x8b");
        assert_eq!(format_tree_key(b"raw/a"), r"raw\x2fa");
        assert_eq!(format_exact_tree_key(b"raw\0a\n"), "raw/a\n");
    }
}
