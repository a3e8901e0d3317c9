//! `jesper status --serve`: repeats the survey, and serves its latest result. A request causes no traffic in the pool.

mod activity;
mod metrics;
mod page;
mod plot;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use hyper::header::{CONTENT_SECURITY_POLICY, HOST, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Request, Response, StatusCode};
use jesper_node::http::{METRICS_MEDIA_TYPE, TEXT_MEDIA_TYPE, create_response, serve_requests};
use jesper_types::get_system_time;
use tokio::net::TcpListener;
use tokio::sync::watch;

use self::activity::ActivityHistory;
use super::report::Report;
use super::survey::Survey;
use crate::context::Context;

const MIN_INTERVAL: Duration = Duration::from_secs(5);
/// With this delay per surveyed node, each node answers about one survey a second if 60 labs serve a page.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(20);
const CONTENT_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

/// The bodies that one survey yields.
struct Pages {
    html: String,
    metrics: String,
    /// Why the lab's data is unavailable, if it is.
    outage: Option<String>,
}

pub async fn serve_status(context: &Context, lab_name: Option<&str>, address: SocketAddr) -> Result<()> {
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let mut history = ActivityHistory::default();
    // An invalid config or lab name ends the command. An outage, now or later, is shown instead.
    let client = context.connect()?.records().clone();
    if let Some(name) = lab_name.filter(|name| client.get_membership().find_lab(name).is_none()) {
        client.resolve_lab(name).await?;
    }
    drop(client);
    let (first_pages, mut interval) = survey_pool(context, lab_name, &mut history).await;
    let (sender, pages) = watch::channel(Arc::new(first_pages));
    let url = format!("http://{}/", listener.local_addr()?);
    context.print_result(&serde_json::json!({ "url": url }), format!("Serving {url}"))?;
    let is_loopback = address.ip().is_loopback();
    tokio::spawn(serve_requests(listener, move |request| {
        std::future::ready(build_response(&request, &pages.borrow(), is_loopback))
    }));
    loop {
        tokio::time::sleep(interval).await;
        let next_pages;
        (next_pages, interval) = survey_pool(context, lab_name, &mut history).await;
        sender.send_replace(Arc::new(next_pages));
    }
}

/// Returns the pages, and the time until the next survey.
async fn survey_pool(
    context: &Context,
    lab_name: Option<&str>,
    history: &mut ActivityHistory,
) -> (Pages, Duration) {
    let result = Survey::collect(context, lab_name).await;
    let time = get_system_time();
    let survey = match result {
        Ok(survey) => survey,
        Err(error) => {
            let message = format!("cannot check the pool: {error:#}");
            let html = page::render_failure(&message, time, MIN_INTERVAL);
            return (
                Pages { html, metrics: metrics::encode_metrics(None, time), outage: Some(message) },
                MIN_INTERVAL,
            );
        }
    };
    let report = Report::new(&survey);
    history.add_survey(
        time,
        survey
            .nodes
            .iter()
            .filter_map(|(node, result)| Some((*node, result.as_ref().ok()?.into())))
            .collect(),
    );
    let interval = MIN_INTERVAL.max(INTERVAL_PER_NODE * survey.nodes.len() as u32);
    let own_lab = report.labs.iter().find(|lab| lab.lab == report.quota.lab && lab.no_quorum_shard_count > 0);
    let pages = Pages {
        html: page::render_report(&report, survey.membership.tier_table(), history, time, interval),
        metrics: metrics::encode_metrics(Some(&report), time),
        outage: own_lab.map(|lab| {
            format!(
                "{} of the {} shards of lab {} have no quorum",
                lab.no_quorum_shard_count, lab.shard_count, lab.lab
            )
        }),
    };
    (pages, interval)
}

fn build_response<B>(request: &Request<B>, pages: &Pages, is_loopback: bool) -> Response<String> {
    let create_text = |status, text: &str| create_response(status, TEXT_MEDIA_TYPE, format!("{text}\n"));
    let mut response = match (request.uri().path(), &pages.outage) {
        _ if is_loopback && has_foreign_host(request) => create_text(
            StatusCode::FORBIDDEN,
            "on a loopback address, Host must be localhost or an IP address",
        ),
        _ if !request.method().is_safe() => {
            create_text(StatusCode::METHOD_NOT_ALLOWED, "all pages are read-only")
        }
        ("/", _) => create_response(StatusCode::OK, "text/html; charset=utf-8", pages.html.clone()),
        ("/metrics", _) => create_response(StatusCode::OK, METRICS_MEDIA_TYPE, pages.metrics.clone()),
        ("/health", None) => create_text(StatusCode::OK, "every shard of this lab has a quorum"),
        ("/health", Some(outage)) => create_text(StatusCode::SERVICE_UNAVAILABLE, outage),
        _ => create_text(StatusCode::NOT_FOUND, "the pages are /, /metrics and /health"),
    };
    response.headers_mut().insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_POLICY));
    response
}

/// A web site whose name resolves to loopback could otherwise read the page through the operator's browser.
fn has_foreign_host<B>(request: &Request<B>) -> bool {
    let is_local =
        |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let header = request.headers().get(HOST);
    header.is_some_and(|value| {
        !Authority::try_from(value.as_bytes()).is_ok_and(|authority| is_local(authority.host()))
    })
}
