//! A client's cache of the checked pool config. Parsing and checking the `pool.toml` of thousands of nodes
//! would otherwise dominate a short command.
//!
//! The file is a MAC followed by the encoded config. The MAC is keyed by the client's secret and also covers
//! `pool.toml`, so a stale, corrupt or planted cache is ignored.

use std::fs;
use std::path::Path;

use super::files::read_text;
use super::{ConfigError, FileMode, PoolConfig, write_file};
use crate::{SecretKey, decode, encode};

impl PoolConfig {
    /// As [`Self::load`], but reads or refreshes the cache at `cache_path`.
    pub(super) fn load_cached(
        path: &Path,
        cache_path: &Path,
        secret_key: &SecretKey,
    ) -> Result<Self, ConfigError> {
        let text = read_text(path)?;
        let mac_key = blake3::Hasher::new_derive_key("jesper 1 pool config cache")
            .update(secret_key.seed())
            .update(text.as_bytes())
            .finalize();
        let compute_mac = |encoded: &[u8]| blake3::keyed_hash(mac_key.as_bytes(), encoded);
        if let Some((mac, encoded)) = fs::read(cache_path).unwrap_or_default().split_first_chunk::<32>()
            && compute_mac(encoded) == *mac
            && let Ok(config) = decode(encoded)
        {
            return Ok(config);
        }
        let config = Self::parse(&text, path)?;
        let encoded = encode(&config);
        // A client works without the cache, so a read-only or full disk is no error.
        let _ = write_file(
            cache_path,
            &[compute_mac(&encoded).as_bytes(), &encoded[..]].concat(),
            FileMode::Public,
        );
        Ok(config)
    }
}
