//! `jesper node replace-disk`: gives a node whose data is lost a new store, or accepts an older copy.

use std::path::PathBuf;

use anyhow::Result;
use jesper_admin::NodeConfig;
use serde_json::json;

use crate::context::Context;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node directory, which holds node.toml
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let config = NodeConfig::load(&arguments.directory)?;
    config.replace_disk(&arguments.directory)?;
    let (node, data_directory) = (&config.name, config.data_directory.to_string_lossy());
    context.print_result(
        &json!({ "node": node, "data_directory": data_directory }),
        format_args!(
            "{data_directory} replaces the lost store of {node}. Start the node; it fetches its shards again."
        ),
    )
}
