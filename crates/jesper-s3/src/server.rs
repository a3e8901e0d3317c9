//! The HTTP server.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use hyper::header::{CONNECTION, CONTENT_LENGTH, EXPECT, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use jesper_client::Client;
use s3s::auth::SimpleAuth;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{HttpError, HttpRequest, HttpResponse};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::access::RequestFilter;
use crate::binary_keys::replace_binary_key;
use crate::buckets::BucketNames;
use crate::copy_source::EscapingRoute;
use crate::gateway::Gateway;
use crate::keep_alive::keep_request_alive;
use crate::xml_body::record_xml_body;

/// A further connection replaces the oldest idle one, or is refused.
const MAX_CONNECTIONS: u64 = 1024;
/// The connections to the pool can take half of the open files, and refused connections need some too.
const OPEN_FILES_PER_CONNECTION: u64 = 3;
/// The time in which a connection that is asked to close does so if it is idle.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(2);
const MAX_EVICTION_ATTEMPTS: usize = 64;
/// The time in which a refused client can read the refusal.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// Closes a connection that sends no complete request head for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Closes a connection whose client accepts no byte of a response for this long, which frees the prefetched chunks.
#[cfg(target_os = "linux")]
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The SigV4 key pair that every request must be signed with.
pub struct Credentials {
    pub access_key: String,
    pub secret_key: String,
}

/// Serves S3 requests with the permissions of `client` until `shutdown` completes, then finishes
/// the requests in flight.
pub async fn serve_requests(
    listener: TcpListener,
    client: Client,
    credentials: Credentials,
    shutdown: impl Future<Output = ()>,
) {
    let secret_key = Arc::<str>::from(&*credentials.secret_key);
    let service = build_service(client, credentials);
    let max_open_files = rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX);
    let max_connections = MAX_CONNECTIONS.min(max_open_files / OPEN_FILES_PER_CONNECTION) as u32;
    let permits = Arc::new(Semaphore::new(max_connections as usize));
    let (eviction, cancellation) = (Arc::new(Notify::new()), CancellationToken::new());
    let mut shutdown = std::pin::pin!(shutdown);
    loop {
        let socket = tokio::select! {
            socket = accept_connection(&listener) => socket,
            () = &mut shutdown => break,
        };
        let Some(permit) = acquire_permit(&permits, &eviction).await else {
            tokio::spawn(timeout(LINGER_TIMEOUT, refuse_connection(socket, max_connections)));
            continue;
        };
        let (service, secret_key) = (service.clone(), secret_key.clone());
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(
                TokioIo::new(socket),
                service_fn(move |mut request| {
                    replace_binary_key(&mut request, &secret_key);
                    let service = service.clone();
                    keep_request_alive(record_xml_body(request), |request| {
                        handle_request(service, request).boxed()
                    })
                }),
            );
        let (eviction, cancellation) = (eviction.clone(), cancellation.clone());
        tokio::spawn(async move {
            let mut connection = std::pin::pin!(connection);
            let close_request = cancellation.run_until_cancelled(eviction.notified());
            let result = tokio::select! {
                result = &mut connection => result,
                _ = close_request => {
                    connection.as_mut().graceful_shutdown();
                    connection.await
                }
            };
            if let Err(error) = result {
                tracing::debug!(%error, "a connection failed");
            }
            drop(permit);
        });
    }
    drop(listener);
    cancellation.cancel();
    if timeout(SHUTDOWN_TIMEOUT, permits.acquire_many(max_connections)).await.is_err() {
        tracing::warn!("requests were still in flight after the shutdown timeout of {SHUTDOWN_TIMEOUT:?}");
    }
}

fn build_service(client: Client, credentials: Credentials) -> S3Service {
    let mut config = S3Config::default();
    // s3s would buffer a whole form upload in memory before the request filter refuses it.
    config.post_object_max_file_size = 0;
    let config = Arc::new(StaticConfigProvider::new(Arc::new(config)));
    // s3s runs the request filter only if it has an authenticator.
    let create_builder = |auth, requires_signature| {
        let mut builder = S3ServiceBuilder::new(Gateway::new(client.clone()));
        builder.set_validation(BucketNames);
        builder.set_config(config.clone());
        builder.set_auth(auth);
        builder.set_access(RequestFilter { requires_signature });
        builder
    };
    let mut builder =
        create_builder(SimpleAuth::from_single(credentials.access_key, credentials.secret_key), true);
    builder.set_route(EscapingRoute {
        unauthenticated_service: create_builder(SimpleAuth::new(), false).build(),
    });
    builder.build()
}

/// Asks the oldest connections to close, until one does. A busy one first finishes its response.
async fn acquire_permit(permits: &Arc<Semaphore>, eviction: &Notify) -> Option<OwnedSemaphorePermit> {
    for _ in 0..MAX_EVICTION_ATTEMPTS {
        if let Ok(permit) = timeout(EVICTION_TIMEOUT, permits.clone().acquire_owned()).await {
            return permit.ok();
        }
        eviction.notify_one();
    }
    None
}

async fn refuse_connection(mut socket: TcpStream, max_connections: u32) -> std::io::Result<u64> {
    let message = format!("all {max_connections} connections of the gateway are busy");
    tracing::warn!("refused a connection: {message}");
    let body = format!("<Error><Code>SlowDown</Code><Message>{message}</Message></Error>");
    let head =
        format!("HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-length: {}", body.len());
    socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await?;
    // Closing a socket with unread input resets the connection, which can discard the response.
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
}

async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await.and_then(|(socket, _)| configure_socket(&socket).map(|()| socket)) {
            Ok(socket) => return socket,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

fn configure_socket(socket: &TcpStream) -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
    socket.set_nodelay(true)
}

async fn handle_request(service: S3Service, request: HttpRequest) -> Result<HttpResponse, HttpError> {
    let expects_continue = request.headers().contains_key(EXPECT);
    let is_empty = request.headers().get(CONTENT_LENGTH).is_some_and(|length| length == "0");
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let mut response = service.call(request).await?;
    tracing::debug!(%method, path = uri.path(), status = response.status().as_u16());
    // botocore misreads the next response on a connection that sent no `100 Continue`.
    if expects_continue && (is_empty || !response.status().is_success()) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    // Only XML bodies are buffered. A parser would turn a key's literal carriage return into a line feed.
    if let Some(xml) = response.body().bytes().filter(|xml| xml.contains(&b'\r')) {
        *response.body_mut() = String::from_utf8_lossy(&xml).replace('\r', "&#13;").into();
    }
    Ok(response)
}
