//! Creates the client that the data commands share, and resolves their addresses.

use anyhow::Result;
use jesper_client::{Address, Client, ObjectError};
use jesper_types::{Key, KeyRange, LabId};

use crate::context::Context;
use crate::exit::ExitCode;

impl Context {
    /// Creates a client from `--config`, with `--timeout` applied.
    pub fn connect(&self) -> Result<Client> {
        let mut config = self.load_config()?;
        config.timeout = self.timeout.or(config.timeout);
        // The client keeps as many connections as the limit allows, and also works with a low one.
        let _ = rlimit::increase_nofile_limit(u64::MAX);
        Ok(Client::from_config(&config)?)
    }

    /// As [`Self::connect`], but fails unless `address` is in a user namespace of the client's own lab.
    pub async fn connect_as_owner(&self, address: &Address) -> Result<Client> {
        if address.key.namespace().starts_with('_') {
            let namespace = address.key.namespace();
            return Err(
                ExitCode::Denied.with_message(format!("namespace {namespace:?} is reserved and read-only"))
            );
        }
        let client = self.connect()?.with_resumable_puts(&self.load_config()?);
        if client.records().resolve_lab(&address.owner).await? != client.lab() {
            let lab = client.records().get_membership().get_lab_name(&client.lab());
            return Err(ExitCode::Denied.with_message(format!(
                "only lab {} can write {address}, and this client config belongs to lab {lab}",
                address.owner
            )));
        }
        Ok(client)
    }
}

/// Returns the lab called `name`, or the client's own lab.
pub async fn resolve_owner(client: &Client, name: Option<&str>) -> Result<LabId> {
    match name {
        Some(name) => Ok(client.records().resolve_lab(name).await?),
        None => Ok(client.lab()),
    }
}

/// Returns `key` as a directory prefix, so that `run1` selects `run1/a` but not `run10/a`.
pub fn build_directory_prefix(key: &Key) -> Result<Key> {
    let separator: &[u8] = if key.name().last().is_none_or(|&byte| byte == b'/') { b"" } else { b"/" };
    Ok(Key::new(key.namespace(), [key.name(), separator].concat())?)
}

/// Returns the disjoint ranges that `--recursive` selects: `key` and the keys below it.
pub fn list_recursive_ranges(key: &Key) -> Result<Vec<KeyRange>> {
    let (point, below) =
        (KeyRange::point(key.as_bytes()), KeyRange::prefix(build_directory_prefix(key)?.as_bytes()));
    Ok(if below.covers(&point) { vec![below] } else { vec![point, below] })
}

/// Explains an empty result that a mistyped `namespace` has caused.
pub async fn warn_of_missing_namespace(client: &Client, owner: LabId, namespace: &str) {
    if !namespace.starts_with('_')
        && let Err(ObjectError::NamespaceNotFound(_)) = client.get_namespace(owner, namespace).await
    {
        eprintln!("warning: namespace {namespace:?} does not exist");
    }
}
