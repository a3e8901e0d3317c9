//! `jesper pool merge`: joins the copies of a certificate that sponsors have signed in parallel.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use jesper_admin::{AdminError, CertificateFile};
use jesper_types::read_toml;
use serde_json::json;

use crate::context::Context;

/// With a client config, it verifies each signature. Without one, it needs no pool, and `pool publish` verifies them.
pub async fn merge_certificates(paths: &[PathBuf], output: &Path, context: &Context) -> Result<()> {
    if !paths.iter().any(|path| path == output) {
        AdminError::require_absent(output)?;
    }
    let mut membership = None;
    if context.config.is_some() {
        let client = context.connect()?.records().clone();
        client.refresh_membership().await?;
        membership = Some(client.get_membership());
    }
    let mut merged: CertificateFile = read_toml(&paths[0])?;
    for path in paths {
        let pool = membership.as_ref().map_or(merged.pool, |membership| membership.pool_id());
        let file = CertificateFile::load(path, pool)?;
        ensure!(
            file.has_same_proposal(&merged),
            "{} and {} hold different decisions; every sponsor must sign a copy of one proposal",
            paths[0].display(),
            path.display()
        );
        if let Some(membership) = &membership {
            file.verify_sponsors(membership).with_context(|| format!("invalid file {}", path.display()))?;
        }
        merged.certificate.signatures.extend(file.certificate.signatures);
    }
    merged.save(output)?;
    let (signature_count, required_count) =
        (merged.certificate.signatures.len(), membership.map(|membership| membership.sponsor_count()));
    let required_text = required_count.map_or(String::new(), |count| format!(" of {count}"));
    context.print_result(
        &json!({ "signature_count": signature_count, "required_count": required_count, "file": output }),
        format!("Merged {signature_count}{required_text} signatures.\nWith enough of them, run `jesper pool publish {}`.", output.display()),
    )
}
