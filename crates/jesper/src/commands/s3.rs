//! `jesper s3 serve`: runs the S3 gateway in the foreground.

use anyhow::{Context as _, Result};
use jesper_s3::{Credentials, serve_requests};
use serde_json::json;
use tokio::net::TcpListener;
use tracing_subscriber::filter::Targets;

use super::node_run::{start_logging, wait_for_stop_signal};
use crate::context::{Context, block_on};
use crate::exit::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: S3Command,
}

#[derive(clap::Subcommand)]
enum S3Command {
    /// Serve S3 requests until SIGTERM or SIGINT
    #[command(after_help = "Clients sign their requests with the credentials in the environment variables \
                            JESPER_S3_ACCESS_KEY and JESPER_S3_SECRET_KEY.")]
    Serve {
        /// The address of the HTTP endpoint; port 0 selects a free port
        #[arg(long, default_value = "127.0.0.1:9000", value_name = "ADDRESS")]
        listen: String,
        /// What to log to stderr; `jesper_s3=debug` logs every request
        #[arg(long, env = "JESPER_LOG", default_value = "info,s3s=off", value_name = "FILTER")]
        log: Targets,
    },
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let S3Command::Serve { listen, log } = arguments.command;
    let credentials = Credentials {
        access_key: read_credential("JESPER_S3_ACCESS_KEY")?,
        secret_key: read_credential("JESPER_S3_SECRET_KEY")?,
    };
    if !credentials.access_key.bytes().all(|byte| byte.is_ascii_graphic() && !b"/,".contains(&byte)) {
        return Err(
            ExitCode::Usage.with_message("JESPER_S3_ACCESS_KEY must be ASCII without spaces, '/' or ','")
        );
    }
    start_logging(log);
    block_on(async {
        let client = context.connect()?;
        let listener =
            TcpListener::bind(&listen).await.with_context(|| format!("cannot listen on {listen:?}"))?;
        let address = listener.local_addr()?;
        if !address.ip().is_loopback() {
            eprintln!(
                "warning: {address} is not a loopback address, and HTTP is not encrypted; use a TLS proxy"
            );
        }
        let endpoint = format!("http://{address}");
        context.print_result(&json!({ "endpoint": endpoint }), format!("Serving S3 at {endpoint}"))?;
        serve_requests(listener, client, credentials, wait_for_stop_signal()).await;
        Ok(())
    })
}

fn read_credential(name: &str) -> Result<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty()).ok_or_else(|| {
        ExitCode::Usage
            .with_message(format!("{name} is not set; choose a value and give it to the S3 clients too"))
    })
}
