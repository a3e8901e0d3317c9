//! The global options, which every command receives.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context as _, Result};
use jesper_types::ClientConfig;
use tokio::runtime::Builder;

use crate::exit::ExitCode;

/// Options that are valid before or after any subcommand.
#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Global options")]
pub struct Context {
    /// Client config file (TOML)
    #[arg(long, global = true, env = "JESPER_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Print results as JSON, one object per line
    #[arg(long, global = true)]
    pub json: bool,
    /// Timeout of each request to the pool, such as 5s
    #[arg(long, global = true, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub timeout: Option<Duration>,
    #[arg(skip)]
    loaded_config: OnceLock<ClientConfig>,
}

impl Context {
    /// Reads the client config only once, because it can be a pipe.
    pub fn load_config(&self) -> Result<ClientConfig> {
        if let Some(config) = self.loaded_config.get() {
            return Ok(config.clone());
        }
        let config = ClientConfig::load(self.get_config_path()?)?;
        Ok(self.loaded_config.get_or_init(|| config).clone())
    }

    /// Returns the path from `--config` or `JESPER_CONFIG`, or a usage error.
    pub fn get_config_path(&self) -> Result<&Path> {
        self.config.as_deref().ok_or_else(|| {
            ExitCode::Usage.with_message(
                "no client config: pass --config FILE or set JESPER_CONFIG \
                 (`jesper dev up --dir D` writes D/lab-00/client.toml)",
            )
        })
    }
}

/// Runs `future` to completion on a new multi-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    run_runtime(&mut Builder::new_multi_thread(), future)
}

/// As [`block_on`], for a command that mostly waits. Starting a thread per core would dominate its run time.
pub fn block_on_io<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    const MAX_IO_THREADS: usize = 4;
    let thread_count =
        std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_IO_THREADS));
    run_runtime(Builder::new_multi_thread().worker_threads(thread_count), future)
}

fn run_runtime<T>(builder: &mut Builder, future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = builder.enable_all().build().context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    // A blocking read of stdin must not delay the exit.
    runtime.shutdown_background();
    result
}
