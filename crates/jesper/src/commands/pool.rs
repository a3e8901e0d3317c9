//! `jesper pool`: founds a pool, and changes its labs, settings and level by their sponsors' signatures.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use jesper_admin::{AdminError, CertificateFile, LabFile, PublicFile, found_pool};
use jesper_client::{Publisher, RecordClient};
use jesper_types::wire::VersionClaim;
use jesper_types::{
    Admission, Decision, LabId, LabSites, Level, MAX_WEIGHT_CAP, MIN_LAB_COUNT, Membership, MembershipError,
    MembershipUpdate, SponsorCertificate, Verifier,
};
use serde::Serialize;
use serde_json::json;

use super::lab_session::{LabArguments, LabSession};
use super::membership_lock::MembershipLock;
use super::node_drain::count_shards_dependent_on_lab;
use super::pool_activation::{check_activation, describe_activation};
use super::pool_amendment::{AmendArguments, describe_amendment, print_settings};
use super::pool_merge::merge_certificates;
use super::pool_settings::SettingsArguments;
use super::publication::{publish_lab_file, publish_unordered_update, require_lab_count, require_quorum};
use crate::context::{Context, block_on};
use crate::exit::ExitCode;

/// With more, a new lab's first shard continues only after a possible loss.
const MAX_LOST_FIRST_REPLICAS: usize = 2;
/// Nodes refuse a reservation until gossip has brought them the previous certificate.
const MAX_RESERVATION_ATTEMPTS: usize = 5;
const RESERVATION_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: PoolCommand,
}

#[derive(clap::Subcommand)]
enum PoolCommand {
    /// Write the pool config from the public files of at least six labs
    Found {
        /// Each founder's lab.toml
        #[arg(value_name = "LAB_TOML", required = true)]
        lab_files: Vec<PathBuf>,
        /// Where to write the pool config
        #[arg(short, long, value_name = "FILE", default_value = "pool.toml")]
        output: PathBuf,
        /// Founders that can fail together, such as north=ada,bohr; repeat it for each site
        #[arg(long = "site", value_name = "SITE=LAB,...")]
        sites: Vec<String>,
        #[command(flatten)]
        settings: SettingsArguments,
    },
    /// Propose to admit a lab, as its first sponsor
    Admit {
        /// The applicant's lab.toml
        #[arg(value_name = "LAB_TOML")]
        lab_file: PathBuf,
        /// The highest total weight of the lab's nodes [default: twice the present one]
        #[arg(long, value_name = "WEIGHT", value_parser = clap::value_parser!(u64).range(1..=MAX_WEIGHT_CAP))]
        weight_cap: Option<u64>,
        /// The site of the labs with which the applicant can fail together [default: none]
        #[arg(long)]
        site: Option<String>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Propose to remove a lab for good, as the first sponsor
    Remove {
        /// The lab's name or id
        name: String,
        /// Have each node erase the lab's data after this time, such as 90d. Also for a lab that is already removed [default: keep it]
        #[arg(long, value_name = "DURATION", value_parser = parse_erasure_period)]
        erase_after: Option<u64>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Propose to change limits, tiers or weight caps, as the first sponsor
    Amend {
        #[command(flatten)]
        changes: AmendArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Propose to let nodes write the formats of a new release, once all run it, as the first sponsor
    Activate {
        /// The release's level, which `jesper status` shows
        level: Level,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Add this lab's signature to a certificate; the last required one publishes it
    Sign {
        /// The file from `pool admit`, `pool remove`, `pool amend` or `pool activate`
        certificate: PathBuf,
        #[command(flatten)]
        lab: LabArguments,
    },
    /// Join copies of one certificate that sponsors have signed in parallel
    Merge {
        /// The copies; of two signatures by one sponsor, the later file's is kept
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
        /// Where to write the certificate with all signatures
        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Publish a merged certificate, or a certificate or lab.toml that was signed with --offline
    Publish {
        /// The signed file
        file: PathBuf,
        #[command(flatten)]
        overrides: Overrides,
    },
    /// Update this client's addresses from one current node, if those that it knows no longer work
    Refresh {
        /// The address of any node; several labs must confirm its answer
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// List the pool's labs
    Labs,
    /// Show the pool's present limits, tiers and weight caps
    Settings,
}

#[derive(Clone, Copy, Default, clap::Args)]
struct Overrides {
    /// Remove a lab even if that can lose other labs' saved writes, activate a level that nodes lack, publish users that 0.1.0 can have revoked, or ignore a lock after 60 s
    #[arg(long)]
    force: bool,
    /// Admit or remove a lab although most labs are destroyed; labs that are only down can hold a conflicting certificate
    #[arg(long)]
    without_quorum: bool,
}

#[derive(clap::Args)]
struct ProposalArguments {
    /// Where to write the certificate
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    lab: LabArguments,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        match arguments.command {
            PoolCommand::Found { lab_files, output, sites, settings } => {
                AdminError::require_absent(&output)?;
                let config = found_pool(&lab_files, parse_lab_sites(&sites)?, settings.build_settings()?)?;
                config.save(&output)?;
                let text = format!(
                    "Founded pool {}.\nSend {} to each founder, for `jesper lab join`.",
                    config.id,
                    output.display()
                );
                context.print_result(&json!({ "pool": config.id, "file": output }), text)
            }
            PoolCommand::Admit { lab_file, weight_cap, site, proposal } => {
                let applicant = LabFile::load(&lab_file)?.lab;
                proposal
                    .propose_decision(context, |pool| {
                        Ok(pool.propose_admission(applicant, weight_cap, site.as_deref())?)
                    })
                    .await
            }
            PoolCommand::Remove { name, erase_after, proposal } => {
                let create_decision = |lab| match erase_after {
                    Some(period_seconds) => Decision::RemoveAndErase { lab, period_seconds },
                    None => Decision::Remove(lab),
                };
                let find_lab = |pool: &Membership| pool.find_lab(&name).map(|lab| create_decision(lab.id));
                proposal
                    .propose_decision(context, |pool| {
                        find_lab(pool).with_context(|| format!("the pool has no lab named {name:?}"))
                    })
                    .await
            }
            PoolCommand::Amend { changes, proposal } => {
                proposal.propose_decision(context, |pool| changes.create_decision(pool)).await
            }
            PoolCommand::Activate { level, proposal } => {
                proposal.propose_decision(context, |_| Ok(Decision::Activate(level))).await
            }
            PoolCommand::Merge { files, output } => merge_certificates(&files, &output, context).await,
            PoolCommand::Settings => print_settings(context).await,
            PoolCommand::Sign { certificate: path, lab } => {
                let session = lab.open_session(context).await?;
                let file = CertificateFile::load(&path, session.lab.get_membership()?.pool_id())?;
                sign_certificate(session, file.certificate, &path, context).await
            }
            PoolCommand::Publish { file, overrides } => publish_file(&file, overrides, context).await,
            PoolCommand::Refresh { address } => refresh_addresses(&address, context).await,
            PoolCommand::Labs => list_labs(context).await,
        }
    })
}

/// Returns seconds, rounded up.
fn parse_erasure_period(text: &str) -> Result<u64> {
    let seconds = super::namespace::parse_age(text)?.as_secs_f64().ceil() as u64;
    ensure!((1..=u32::MAX.into()).contains(&seconds), "the period must be between 1s and 136years");
    Ok(seconds)
}

fn parse_lab_sites(arguments: &[String]) -> Result<LabSites> {
    let mut lab_sites = LabSites::new();
    for argument in arguments {
        let create_error =
            |reason: &str| ExitCode::Usage.with_message(format!("invalid --site {argument:?}: {reason}"));
        let (site, labs) = argument.split_once('=').ok_or_else(|| create_error("expected SITE=LAB,..."))?;
        for lab in labs.split(',') {
            if let Some(previous) = lab_sites.insert(lab.into(), site.into()) {
                return Err(create_error(&format!("lab {lab} is already in site {previous}")));
            }
        }
    }
    Ok(lab_sites)
}

impl ProposalArguments {
    async fn propose_decision(
        &self,
        context: &Context,
        create_decision: impl FnOnce(&Membership) -> Result<Decision>,
    ) -> Result<()> {
        AdminError::require_absent(&self.output)?;
        let session = self.lab.open_session(context).await?;
        let certificate = SponsorCertificate::new(create_decision(session.lab.get_membership()?)?);
        sign_certificate(session, certificate, &self.output, context).await
    }
}

async fn sign_certificate(
    mut session: LabSession<'_>,
    mut certificate: SponsorCertificate,
    path: &Path,
    context: &Context,
) -> Result<()> {
    let mut membership = session.lab.get_membership()?.clone();
    let description = check_decision(&certificate.decision, &membership)?;
    session.lab.sign_certificate(&mut certificate)?;
    let signature_count =
        membership.count_current_sponsors(&certificate, &Verifier::new(membership.pool_id()));
    let required_count = membership.sponsor_count();
    CertificateFile { pool: membership.pool_id(), certificate: certificate.clone() }.save(path)?;
    let is_published = signature_count >= required_count && session.is_online;
    let next_step = if is_published {
        let failure = "the certificate is complete, but not published; retry with `jesper pool publish`";
        let client = session.connect(&membership).await.context(failure)?;
        let publisher = session.create_publisher(&membership);
        publish_decision(context, &client, publisher, &mut membership, certificate, Overrides::default())
            .await
            .context(failure)?;
        session.lab.set_membership(membership)?;
        "It is published and in effect.".into()
    } else if signature_count >= required_count {
        format!("It takes effect after `jesper pool publish {}`.", path.display())
    } else {
        format!(
            "Send {} to the other sponsors, for `jesper pool sign`. `jesper pool merge` joins their copies.",
            path.display()
        )
    };
    context.print_result(
        &json!({ "signature_count": signature_count, "required_count": required_count, "published": is_published }),
        format!("Signed the {description}: {signature_count} of {required_count} signatures.\n{next_step}"),
    )
}

/// Checks that a sponsor should sign `decision` in the present pool, and returns its description.
fn check_decision(decision: &Decision, membership: &Membership) -> Result<String> {
    match decision {
        Decision::Admit(admission)
        | Decision::AdmitInSite { admission, .. }
        | Decision::AdmitWithIncarnations { admission, .. } => {
            let site = decision.get_site();
            membership.propose_admission(admission.lab.clone(), Some(admission.weight_cap), site)?;
            membership.check_first_replicas(admission, decision)?;
            let site_suffix = site.map_or(String::new(), |site| format!(" in site {site}"));
            Ok(format!(
                "admission of lab {} (id {}){site_suffix}",
                admission.lab.name,
                admission.lab.compute_lab_id()
            ))
        }
        Decision::Amend(amendment) => describe_amendment(amendment, membership),
        Decision::Activate(level) => describe_activation(*level, membership),
        Decision::Remove(id) | Decision::RemoveAndErase { lab: id, .. } => {
            let period = decision.get_erasure_period();
            let lab = membership.get_lab(id).ok_or(MembershipError::UnknownLab(*id))?;
            let fate = match period.map(Duration::from_secs).map(humantime::format_duration) {
                Some(period) => format!("its data is erased after {period}"),
                None => "its data is kept".into(),
            };
            if lab.is_removed() {
                ensure!(
                    period > lab.get_erasure_period(),
                    "lab {} is already removed; --erase-after can only set its period or extend it",
                    lab.name
                );
                return Ok(format!("decision about the removed lab {} (id {id}) that {fate}", lab.name));
            }
            let remaining_count =
                membership.list_labs().filter(|other| other.id != *id && other.weight > 0).count();
            if remaining_count < MIN_LAB_COUNT {
                return Err(MembershipError::TooFewLabs(remaining_count))
                    .context("admit another lab before this removal");
            }
            Ok(format!(
                "removal of lab {} (id {id}), after which its jobs count for no lab's tier and {fate}",
                lab.name
            ))
        }
    }
}

/// A removed lab's copies are lost to the pool, so its removal must wait for the repair of earlier losses.
async fn check_remaining_copies(client: &RecordClient, lab: LabId) -> Result<()> {
    let shard_count = count_shards_dependent_on_lab(client, lab).await?;
    ensure!(
        shard_count == 0,
        "this removal would leave {shard_count} shards with fewer than three copies; wait until `jesper status` shows their repair, or risk their saved writes with `jesper pool publish --force`"
    );
    Ok(())
}

async fn publish_file(path: &Path, overrides: Overrides, context: &Context) -> Result<()> {
    let client = context.connect()?.records().clone();
    match PublicFile::load(path, client.get_membership().pool_id())? {
        PublicFile::Lab(file) => {
            if overrides.without_quorum {
                return Err(ExitCode::Usage.with_message("--without-quorum applies only to a certificate"));
            }
            publish_lab_file(&client, &file, overrides.force).await?
        }
        PublicFile::Certificate(file) => {
            publish_certificate(context, client, file.certificate, overrides).await?
        }
    }
    context.print_result(&json!({ "published": true }), format!("Published {}.", path.display()))
}

async fn publish_certificate(
    context: &Context,
    client: RecordClient,
    certificate: SponsorCertificate,
    overrides: Overrides,
) -> Result<()> {
    let mut membership = client.fetch_published_membership(&[client.lab()]).await?;
    let publisher = Publisher::new(vec![client.clone()], client.lab());
    publish_decision(context, &client, publisher, &mut membership, certificate, overrides).await
}

/// Publishes `certificate` and applies it to `membership`. A node keeps its first admission of a lab, and six labs must
/// remain, so a quorum of labs must reserve its position after the certificates that it was checked against.
async fn publish_decision(
    context: &Context,
    client: &RecordClient,
    publisher: Publisher,
    membership: &mut Membership,
    certificate: SponsorCertificate,
    overrides: Overrides,
) -> Result<()> {
    let (mut known, verifier) = (membership.clone(), Verifier::new(membership.pool_id()));
    let update = MembershipUpdate::Certificate(Arc::new(certificate.clone()));
    membership.apply_update(&update, &verifier)?;
    if let Decision::Activate(level) = certificate.decision {
        check_activation(context, &known, level, overrides.force).await?;
        return publish_unordered_update(&publisher, update, &known).await;
    }
    let removed_lab = certificate.decision.get_removed_lab();
    if certificate.decision.get_erasure_period().is_some()
        && removed_lab.and_then(|id| known.get_lab(&id)).is_some_and(|lab| lab.is_removed())
    {
        return publish_unordered_update(&publisher, update, &known).await;
    }
    let mut lock = MembershipLock::for_update(update.clone(), overrides.force);
    let (mut checked_labs, mut attempt_count) = (None, 0);
    let (publisher, mut voters) = loop {
        let publisher = lock.acquire(publisher.clone()).await?;
        let survey = publisher.query_lab_membership(&known, false).await?;
        known = survey.membership.clone();
        if !overrides.without_quorum {
            require_lab_count(survey.count_responding_labs(), known.compute_lab_quorum(), "respond").context(
                "cannot exclude another admission or removal, or an amendment; if the other labs are destroyed, use `jesper pool publish --without-quorum`",
            )?;
        }
        known.check_new_update(&update, &verifier)?;
        let labs = BTreeSet::from_iter(known.list_labs().map(|lab| lab.id));
        match &certificate.decision {
            // Other labs can have left since the sponsors signed. These checks can outlast the lock's lease.
            Decision::Remove(id) | Decision::RemoveAndErase { lab: id, .. }
                if labs.contains(id) && checked_labs.as_ref() != Some(&labs) =>
            {
                check_decision(&certificate.decision, &known)?;
                if !overrides.force {
                    check_remaining_copies(client, *id).await?;
                }
                checked_labs = Some(labs);
                continue;
            }
            Decision::Remove(_) | Decision::RemoveAndErase { .. } | Decision::Activate(_) => {}
            // Repeating a publication succeeds.
            Decision::Amend(amendment) if **amendment == *known.settings() => {}
            Decision::Amend(amendment) => known.check_next_amendment(amendment)?,
            Decision::Admit(admission)
            | Decision::AdmitInSite { admission, .. }
            | Decision::AdmitWithIncarnations { admission, .. } => {
                if known.clone().apply_update(&update, &verifier)? {
                    check_signed_admission(admission, &certificate.decision, &known)?;
                }
            }
        }
        if overrides.without_quorum {
            return Ok(publisher.publish_updates(vec![update]).await.map(drop)?);
        }
        let (publisher, claim) = (publisher.with_voters(&known), VersionClaim::Signed(update.clone()));
        let outcome = publisher.reserve_version(known.count_certificates(), claim).await;
        attempt_count += 1;
        if outcome.has_quorum() || !outcome.is_outdated || attempt_count == MAX_RESERVATION_ATTEMPTS {
            require_quorum(&outcome, "reserve the certificate").context(
                "nothing was published; if the publication of another certificate was interrupted, repeat that first, or if that fails too, add --without-quorum while all nodes are up",
            )?;
            break (publisher, known);
        }
        tokio::time::sleep(RESERVATION_RETRY_DELAY).await;
    };
    // The nodes of a removed lab stop, and those of an admitted one are not running yet.
    if removed_lab.is_some() {
        voters.apply_update(&update, &verifier)?;
    }
    let mut outcome = publisher.with_voters(&voters).publish_reserved_updates(vec![update]).await;
    // A node that has already received the removal by gossip denies this client's request.
    if removed_lab == Some(client.lab()) {
        outcome.quorum = 1;
    }
    require_quorum(&outcome, "hold the certificate")
}

/// Checks what can have changed since the sponsors signed `admission`. Another placement alone is harmless.
fn check_signed_admission(admission: &Admission, decision: &Decision, membership: &Membership) -> Result<()> {
    let name = admission.lab.name.clone();
    if membership.list_all_labs().any(|lab| lab.name == name) {
        return Err(MembershipError::Duplicate { kind: "lab", name }.into());
    }
    let replicas = admission.build_first_descriptor(decision.get_incarnations()).replicas;
    let lost_replicas = replicas.iter().filter(|replica| {
        membership.is_retired(&replica.node)
            || membership.get_member(&replica.node).incarnation > replica.incarnation
    });
    let lost_count = lost_replicas.count();
    ensure!(
        lost_count <= MAX_LOST_FIRST_REPLICAS,
        "{lost_count} of the first replicas of lab {name} are retired or have a new disk; start again with `jesper pool admit`"
    );
    Ok(())
}

async fn refresh_addresses(address: &str, context: &Context) -> Result<()> {
    let (client, config) = (context.connect()?.records().clone(), context.load_config()?);
    client.refresh_membership_from(address).await?;
    let membership = client.get_membership();
    match config.state_directory {
        Some(_) => config.save_membership(&membership)?,
        None => membership.save_updates(&jesper_types::get_updates_path(&config.pool))?,
    }
    let node_count = membership.list_nodes().count();
    context.print_result(
        &json!({ "node_count": node_count }),
        format!("Saved the addresses of {node_count} nodes."),
    )
}

#[derive(Serialize)]
struct LabRow {
    lab: String,
    id: String,
    state: &'static str,
    node_count: usize,
    weight: u64,
    weight_cap: u64,
    site: Option<String>,
    site_cap: Option<usize>,
}

async fn list_labs(context: &Context) -> Result<()> {
    let client = context.connect()?.records().clone();
    client.refresh_membership().await?;
    let membership = client.get_membership();
    let create_row = |lab: &jesper_types::Lab| LabRow {
        lab: lab.name.clone(),
        id: lab.id.to_string(),
        state: match (lab.is_removed(), lab.is_founder()) {
            (true, _) => "removed",
            (false, true) => "founder",
            (false, false) => "admitted",
        },
        node_count: lab.list_nodes().count(),
        weight: lab.weight,
        weight_cap: lab.weight_cap,
        site: lab.site.clone(),
        site_cap: lab.site.as_ref().map(|site| membership.get_site_caps().get_cap(site)),
    };
    let rows: Vec<_> = membership.list_all_labs().map(create_row).collect();
    context.print_list(&rows, ["LAB", "STATE", "NODES", "WEIGHT", "ID", "SITE", "SITE CAP"], |row| {
        [
            row.lab.clone(),
            row.state.into(),
            row.node_count.to_string(),
            format!("{}/{}", row.weight, row.weight_cap),
            row.id.clone(),
            row.site.clone().unwrap_or("-".into()),
            row.site_cap.map_or("-".into(), |cap| cap.to_string()),
        ]
    })
}
