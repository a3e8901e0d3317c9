//! `jesper._native`: the Rust client behind the Python package `jesper`.
//!
//! Each call converts its arguments and returns an [`operation::Operation`], which the blocking client waits for
//! and the asyncio client awaits. Runtime threads never take the GIL, and Python threads never run the client.

mod arguments;
mod batch;
mod connection;
mod error;
mod exit_status;
mod jobs;
mod listing;
mod native_stack;
mod operation;
mod origins;
mod restore;
mod results;
mod runtime;
mod session;
mod staged_write;
mod stream;
mod transfer;
mod verify;
mod watch;

#[cfg(feature = "jemalloc")]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        exit_status::{has_exit_failure, set_exit_failure},
        jobs::{Jobs, Manifest},
        native_stack::{
            find_library_path, find_symbol_name, is_collecting_cycles, list_destructors,
            list_stack_functions, record_collection_phase,
        },
        operation::{Completion, CompletionQueue, Operation, Task},
        results::{Object, ObjectInfo, ReadInfo, Saved},
        runtime::{get_fork_depth, pause_runtime, resume_runtime},
        session::{Session, connect},
        staged_write::StagedWrite,
        stream::Stream,
        transfer::{Reader, Writer},
        verify::{parse_address, verify_export, verify_proof},
        watch::save_cursor,
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    #[pymodule_export]
    const CHUNK_BYTES: usize = jesper_client::CHUNK_BYTES;

    #[pymodule_init]
    fn initialize_module(_module: &pyo3::Bound<pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::exit_status::register_exit_handler()?;
        Ok(crate::runtime::register_fork_handler()?)
    }
}
