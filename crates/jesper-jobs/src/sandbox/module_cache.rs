//! The compiled modules of a node, bounded in number and size. Tasks that need the same module share one
//! compilation, and a slow module delays no other.

use std::{collections::HashMap, path::PathBuf, sync::Arc, time::Instant};

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use wasmtime::{InstancePre, Linker, Module};

use super::{
    TaskError, TaskLimits,
    compiler::{MAX_ARTIFACT_BYTES, compile_module},
    wasi::{Guest, create_linker, describe_start_error},
};

const MAX_CACHED_MODULES: usize = 64;

pub(super) struct ModuleCache {
    compiler_executable: PathBuf,
    linker: OnceCell<Linker<Guest>>,
    /// Each module with the time of its last use.
    entries: Mutex<HashMap<blake3::Hash, (Arc<Entry>, Instant)>>,
}

/// A compiled module and its size in bytes.
type Entry = OnceCell<(InstancePre<Guest>, usize)>;

impl ModuleCache {
    pub fn new(compiler_executable: PathBuf) -> Self {
        Self { compiler_executable, linker: OnceCell::new(), entries: Mutex::default() }
    }

    /// Returns the compiled `module`. A failure is not cached, because another task may have higher `limits`.
    pub async fn load_module(
        &self,
        module: &[u8],
        limits: &TaskLimits,
    ) -> Result<InstancePre<Guest>, TaskError> {
        let entry = self.reserve_entry(blake3::hash(module));
        if let Some((compiled, _)) = entry.get() {
            return Ok(compiled.clone());
        }
        self.evict_entries();
        let compilation = entry.get_or_try_init(|| self.compile_and_link(module, limits));
        let result = tokio::time::timeout(limits.get_compiler_timeout(), Box::pin(compilation)).await;
        self.evict_entries();
        Ok(result.map_err(|_| TaskError::CompilerTimeLimit)??.0.clone())
    }

    fn reserve_entry(&self, hash: blake3::Hash) -> Arc<Entry> {
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        let (entry, used_at) = entries.entry(hash).or_insert_with(|| (Arc::default(), now));
        *used_at = now;
        entry.clone()
    }

    fn evict_entries(&self) {
        let mut entries = self.entries.lock();
        let get_size = |(entry, _): &(Arc<Entry>, _)| entry.get().map_or(0, |(_, size)| *size);
        while (entries.len() > MAX_CACHED_MODULES
            || entries.values().map(get_size).sum::<usize>() > MAX_ARTIFACT_BYTES)
            && let Some((&oldest, _)) = entries.iter().min_by_key(|(_, (_, used_at))| used_at)
        {
            entries.remove(&oldest);
        }
    }

    async fn compile_and_link(
        &self,
        module: &[u8],
        limits: &TaskLimits,
    ) -> Result<(InstancePre<Guest>, usize), TaskError> {
        let artifact = compile_module(&self.compiler_executable, module, limits).await?;
        let linker = self.linker.get_or_try_init(async || create_linker()).await;
        let compiled = linker.and_then(|linker| {
            // SAFETY: `artifact` is the complete output of `Engine::precompile_module` in this process's own
            // child, read from a pipe that no task can reach.
            linker.instantiate_pre(&unsafe { Module::deserialize(linker.engine(), &artifact) }?)
        });
        Ok((compiled.map_err(describe_start_error)?, artifact.len()))
    }
}
