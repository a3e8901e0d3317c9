//! The embedded WASI (preview 1) sandbox. The engine is created by the first run, so an idle node
//! does not pay for it.

use std::{
    io,
    path::PathBuf,
    pin::Pin,
    sync::{Arc, LazyLock},
    task::{Context, Poll},
    time::Instant,
};

use bytes::Bytes;
use tokio::{io::AsyncWrite, runtime::Handle, sync::oneshot};
use tracing::{Dispatch, instrument::WithSubscriber, subscriber::NoSubscriber};
use wasmtime::{Engine, Linker, ResourceLimiter, Store, Trap};
use wasmtime_wasi::{
    FsPerms, I32Exit, WasiCtxBuilder, WasiView,
    cli::{IsTerminal, StdoutStream},
    p1::{self, WasiP1Ctx},
    p2::{OutputStream, Pollable, StreamError, pipe::MemoryInputPipe},
};

use super::{
    AppendFunction, Capture, Execution, Invocation, TaskError,
    compiler::create_engine,
    module_cache::ModuleCache,
    wasi_files::{InodeTable, replace_metadata_functions},
};

const MAX_TABLE_ELEMENTS: usize = 1 << 20;
/// Open files are descriptors of the node process, so a task must not exhaust them.
const MAX_OPEN_RESOURCES: usize = 64;
const MAX_WRITE_BYTES: usize = 64 << 10;
/// The timeout and cancellation are checked after this much fuel.
const FUEL_PER_YIELD: u64 = 1_000_000;

/// Discards the events of host calls, with which a task could fill the node's log.
static NULL_DISPATCH: LazyLock<Dispatch> = LazyLock::new(|| Dispatch::new(NoSubscriber::new()));

/// Runs WASI commands and caches their compiled code.
#[derive(Clone)]
pub struct WasiSandbox(Arc<ModuleCache>);

impl WasiSandbox {
    /// The `main` of `compiler_executable` must call [`run_compiler_if_requested`](super::run_compiler_if_requested).
    pub fn new(compiler_executable: impl Into<PathBuf>) -> Self {
        Self(Arc::new(ModuleCache::new(compiler_executable.into())))
    }

    /// Runs `module` on a blocking thread. Dropping the future stops the run.
    pub async fn run_module(&self, module: Bytes, invocation: Invocation) -> Execution {
        let capture = Capture::new(&invocation.limits);
        let (mut sender, receiver) = oneshot::channel();
        let (cache, thread_capture) = (self.0.clone(), capture.clone());
        tokio::task::spawn_blocking(move || {
            Handle::current().block_on(async {
                tokio::select! {
                    status = run_command(&cache, &module, invocation, thread_capture) => drop(sender.send(status)),
                    () = sender.closed() => {}
                }
            })
        });
        capture.finish_execution(
            receiver.await.unwrap_or_else(|_| Err(TaskError::Start("the node is stopping".into()))),
        )
    }
}

pub(super) struct Guest {
    pub wasi: WasiP1Ctx,
    pub inodes: InodeTable,
    memory_limit: u64,
    was_memory_refused: bool,
}

#[derive(Clone)]
struct CaptureStream(Arc<Capture>, AppendFunction);

async fn run_command(
    cache: &ModuleCache,
    module: &[u8],
    invocation: Invocation,
    capture: Arc<Capture>,
) -> Result<(), TaskError> {
    let timeout = invocation.limits.get_timeout();
    let compiled = cache.load_module(module, &invocation.limits).await?;
    let mut store =
        create_store(compiled.module().engine(), invocation, capture).map_err(describe_start_error)?;
    let run = async {
        let instance = compiled.instantiate_async(&mut store).await?;
        instance.get_typed_func::<(), ()>(&mut store, "_start")?.call_async(&mut store, ()).await
    };
    let run = run.with_subscriber(NULL_DISPATCH.clone());
    let Err(error) = tokio::time::timeout(timeout, run).await.map_err(|_| TaskError::TimeLimit)? else {
        return Ok(());
    };
    match (error.downcast_ref::<I32Exit>(), error.downcast_ref::<Trap>()) {
        (Some(I32Exit(0)), _) => Ok(()),
        (_, Some(Trap::Interrupt)) => Err(TaskError::TimeLimit),
        (_, Some(Trap::OutOfFuel)) => Err(TaskError::FuelLimit),
        _ if store.data().was_memory_refused => Err(TaskError::MemoryLimit),
        (Some(I32Exit(status)), _) => Err(TaskError::Exit(*status)),
        _ => Err(TaskError::Trap(error.root_cause().to_string())),
    }
}

pub(super) fn describe_start_error(error: wasmtime::Error) -> TaskError {
    TaskError::Start(format!("{error:#}"))
}

pub(super) fn create_linker() -> wasmtime::Result<Linker<Guest>> {
    let mut linker = Linker::new(&create_engine()?);
    p1::add_to_linker_async(&mut linker, |guest: &mut Guest| &mut guest.wasi)?;
    replace_metadata_functions(&mut linker)?;
    Ok(linker)
}

fn create_store(
    engine: &Engine,
    invocation: Invocation,
    capture: Arc<Capture>,
) -> wasmtime::Result<Store<Guest>> {
    let mut builder = WasiCtxBuilder::new();
    builder
        .args(&invocation.arguments)
        .envs(&invocation.variables)
        .stdin(MemoryInputPipe::new(invocation.stdin))
        .stdout(CaptureStream(capture.clone(), Capture::append_output))
        .stderr(CaptureStream(capture, Capture::append_log));
    for (host_path, guest_path) in &invocation.mounts {
        builder.preopened_dir(host_path, guest_path, FsPerms::ReadOnly)?;
    }
    let mut wasi = builder.build_p1();
    wasi.ctx().table.set_max_capacity(MAX_OPEN_RESOURCES);
    let guest = Guest {
        wasi,
        inodes: InodeTable::default(),
        memory_limit: invocation.limits.memory_bytes,
        was_memory_refused: false,
    };
    let mut store = Store::new(engine, guest);
    store.limiter(|guest| guest);
    // Host calls use no fuel, so a loop of slow ones would not yield in time.
    let deadline = Instant::now() + invocation.limits.get_timeout();
    store.call_hook(move |_, _| if Instant::now() < deadline { Ok(()) } else { Err(Trap::Interrupt.into()) });
    store.set_fuel(invocation.limits.fuel)?;
    store.fuel_async_yield_interval(Some(FUEL_PER_YIELD))?;
    Ok(store)
}

impl ResourceLimiter for Guest {
    fn memory_growing(
        &mut self,
        _current: usize,
        desired: usize,
        _maximum: Option<usize>,
    ) -> wasmtime::Result<bool> {
        let is_allowed = desired as u64 <= self.memory_limit;
        self.was_memory_refused |= !is_allowed;
        Ok(is_allowed)
    }

    fn table_growing(
        &mut self,
        _current: usize,
        desired: usize,
        _maximum: Option<usize>,
    ) -> wasmtime::Result<bool> {
        Ok(desired <= MAX_TABLE_ELEMENTS)
    }

    fn memories(&self) -> usize {
        1
    }

    fn tables(&self) -> usize {
        2
    }
}

impl IsTerminal for CaptureStream {
    fn is_terminal(&self) -> bool {
        false
    }
}

impl StdoutStream for CaptureStream {
    fn async_stream(&self) -> Box<dyn AsyncWrite + Send + Sync> {
        Box::new(self.clone())
    }

    fn p2_stream(&self) -> Box<dyn OutputStream> {
        Box::new(self.clone())
    }
}

impl OutputStream for CaptureStream {
    fn write(&mut self, bytes: Bytes) -> Result<(), StreamError> {
        self.1(&self.0, &bytes).map_err(|error| StreamError::Trap(error.into()))
    }

    fn flush(&mut self) -> Result<(), StreamError> {
        Ok(())
    }

    fn check_write(&mut self) -> Result<usize, StreamError> {
        Ok(MAX_WRITE_BYTES)
    }
}

#[wasmtime_wasi::async_trait]
impl Pollable for CaptureStream {
    async fn ready(&mut self) {}
}

impl AsyncWrite for CaptureStream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(self.1(&self.0, bytes).map(|()| bytes.len()).map_err(io::Error::other))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
