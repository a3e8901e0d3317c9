//! `jesper pool`: founds a pool, and changes its labs, settings and level by their sponsors' signatures.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use jesper_admin::{AdminError, CertificateFile, LabFile, PublicFile, found_pool};
use jesper_client::Publisher;
use jesper_types::{Decision, LabSites, Level, MAX_WEIGHT_CAP, Membership, Signature};
use serde::Serialize;
use serde_json::json;

use super::lab_session::{LabArguments, LabSession};
use super::node_drain::retirement_quorum::check_retirement_quorum;
use super::pool_activation::describe_activation;
use super::pool_amendment::{AmendArguments, describe_amendment, print_settings};
use super::pool_merge::merge_certificates;
use super::pool_publication::{Overrides, publish_certificate};
use super::pool_settings::SettingsArguments;
use super::publication::publish_lab_file;
use crate::context::{Context, block_on};
use crate::exit::ExitCode;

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

#[derive(clap::Args)]
struct ProposalArguments {
    /// Where to write the certificate
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
    /// Let the certificate override an interrupted one, and a removal take effect although most labs are destroyed. It is valid only as the next change
    #[arg(long)]
    without_quorum: bool,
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
                let applicant = LabFile::load(&lab_file)?;
                proposal
                    .propose_decision(context, Some(applicant.signature), |pool| {
                        Ok(pool.propose_admission(applicant.lab, weight_cap, site.as_deref())?)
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
                    .propose_decision(context, None, |pool| {
                        find_lab(pool).with_context(|| format!("the pool has no lab named {name:?}"))
                    })
                    .await
            }
            PoolCommand::Amend { changes, proposal } => {
                proposal.propose_decision(context, None, |pool| changes.create_decision(pool)).await
            }
            PoolCommand::Activate { level, proposal } => {
                proposal.propose_decision(context, None, |_| Ok(Decision::Activate(level))).await
            }
            PoolCommand::Merge { files, output } => merge_certificates(&files, &output, context).await,
            PoolCommand::Settings => print_settings(context).await,
            PoolCommand::Sign { certificate: path, lab } => {
                let session = lab.open_session(context).await?;
                let file = CertificateFile::load(&path, session.lab.get_membership()?.pool_id())?;
                sign_certificate(session, file, &path, context).await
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
        application: Option<Signature>,
        create_decision: impl FnOnce(&Membership) -> Result<Decision>,
    ) -> Result<()> {
        AdminError::require_absent(&self.output)?;
        let session = self.lab.open_session(context).await?;
        let membership = session.lab.get_membership()?;
        let mut file =
            CertificateFile { application, ..CertificateFile::new(membership, create_decision(membership)?) };
        if self.without_quorum && file.publication_seed.is_some() {
            file.forced_base = Some(membership.compute_decision_hash());
        }
        sign_certificate(session, file, &self.output, context).await
    }
}

async fn sign_certificate(
    mut session: LabSession<'_>,
    mut file: CertificateFile,
    path: &Path,
    context: &Context,
) -> Result<()> {
    let mut membership = session.lab.get_membership()?.clone();
    let mut description = describe_decision(&file.certificate.decision, &membership)?;
    file.check_conditions(&membership)?;
    if file.forced_base.is_some() {
        description += ", with --without-quorum";
    }
    session.lab.sign_certificate(&mut file)?;
    let (signature_count, required_count) = (file.verify_sponsors(&membership)?, membership.sponsor_count());
    file.save(path)?;
    let is_published = signature_count >= required_count && session.is_online;
    let next_step = if is_published {
        let failure = "the certificate is complete, but not published; retry with `jesper pool publish`";
        let client = session.connect(&membership).await.context(failure)?;
        let publisher = session.create_publisher(&membership);
        membership =
            publish_certificate(context, &client, publisher, membership, &file, Overrides::default())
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

/// Returns what a sponsor agrees to. Fails for a decision that nodes would accept, but that no sponsor should sign.
fn describe_decision(decision: &Decision, membership: &Membership) -> Result<String> {
    match decision {
        Decision::Admit(admission)
        | Decision::AdmitInSite { admission, .. }
        | Decision::AdmitWithIncarnations { admission, .. } => {
            let site = decision.get_site();
            membership.propose_admission(admission.lab.clone(), Some(admission.weight_cap), site)?;
            membership.check_first_replicas(admission, decision)?;
            let site_suffix = site.map_or(String::new(), |site| format!(" in site {site}"));
            Ok(format!(
                "admission of lab {} (id {}){site_suffix} with the weight cap {}",
                admission.lab.name,
                admission.lab.compute_lab_id(),
                admission.weight_cap
            ))
        }
        Decision::Amend(amendment) => describe_amendment(amendment, membership),
        Decision::Activate(level) => describe_activation(*level, membership),
        Decision::Remove(id) | Decision::RemoveAndErase { lab: id, .. } => {
            let name = membership.get_lab_name(id);
            let fate = match decision
                .get_erasure_period()
                .map(Duration::from_secs)
                .map(humantime::format_duration)
            {
                Some(period) => format!("its data is erased after {period}"),
                None => "its data is kept".into(),
            };
            Ok(match membership.removes_member(decision) {
                true => format!(
                    "removal of lab {name} (id {id}), after which its jobs count for no lab's tier and {fate}"
                ),
                false => format!("decision about the removed lab {name} (id {id}) that {fate}"),
            })
        }
    }
}

async fn publish_file(path: &Path, overrides: Overrides, context: &Context) -> Result<()> {
    let client = context.connect()?.records().clone();
    match PublicFile::load(path, client.get_membership().pool_id())? {
        PublicFile::Lab(file) => {
            if !overrides.without_quorum {
                client.refresh_membership().await?;
                check_retirement_quorum(&client, &file.lab).await?;
            }
            publish_lab_file(&client, &file, overrides.force).await?
        }
        PublicFile::Certificate(file) => {
            let membership = client.fetch_published_membership(&[client.lab()]).await?;
            let publisher = Publisher::new(vec![client.clone()], client.lab());
            publish_certificate(context, &client, publisher, membership, &file, overrides).await?;
        }
    }
    context.print_result(&json!({ "published": true }), format!("Published {}.", path.display()))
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
