//! Selects how a node's address is dialed: as it is, at an override, or through a proxy.
//!
//! TLS runs inside a proxy's tunnel and ends at the node's key, so neither a proxy nor an override needs trust.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::sync::Arc;

use hyper::Uri;
use hyper_util::client::legacy::connect::proxy::{SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use jesper_types::parse_address;
use tokio::net::TcpStream;
use tower::{ServiceExt, service_fn};

/// The default dials every address directly.
#[derive(Clone, Debug, Default)]
pub struct Routing {
    proxy: Option<Arc<Matcher>>,
    overrides: Arc<BTreeMap<String, String>>,
}

/// The messages name the keys of `client.toml`. None quotes the proxy's URL, which can hold a password.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoutingError {
    #[error(
        "proxy must be socks5://HOST:PORT or http://HOST:PORT, with an optional USER:PASSWORD@ before the host"
    )]
    InvalidProxy,
    #[error("{0:?} in addresses must be a HOST:PORT")]
    InvalidAddress(String),
}

/// The way to one node.
pub(crate) struct Route {
    /// The node's `host:port`, after any override.
    address: String,
    proxy: Option<(Intercept, Uri)>,
}

impl Routing {
    /// `no_proxy` has domains, IP addresses and networks. `overrides` replaces published addresses, before `no_proxy` applies.
    pub fn new(
        proxy: Option<&str>,
        no_proxy: &[String],
        overrides: BTreeMap<String, String>,
    ) -> Result<Self, RoutingError> {
        let mut addresses = overrides.keys().chain(overrides.values());
        if let Some(address) = addresses.find(|address| parse_address(address).is_err()) {
            return Err(RoutingError::InvalidAddress(address.clone()));
        }
        if proxy.is_some_and(|url| !is_valid_proxy(url)) {
            return Err(RoutingError::InvalidProxy);
        }
        let proxy = proxy.map(|url| Matcher::builder().all(url).no(no_proxy.join(",")).build_lossy().into());
        Ok(Self { proxy, overrides: overrides.into() })
    }

    /// Fails if a proxy is configured and cannot be told the address, which then is not dialed directly either.
    pub(crate) fn find_route(&self, published_address: &str) -> io::Result<Route> {
        let address =
            self.overrides.get(published_address).map_or(published_address, String::as_str).to_owned();
        let Some(matcher) = &self.proxy else { return Ok(Route { address, proxy: None }) };
        // Another lab chooses the address. Parsing it keeps line breaks out of the CONNECT request.
        let builder = Uri::builder().scheme("https").authority(address.as_str()).path_and_query("/");
        let destination = builder.build().map_err(io::Error::other)?;
        Ok(Route { address, proxy: matcher.intercept(&destination).map(|proxy| (proxy, destination)) })
    }
}

impl Route {
    pub fn has_proxy(&self) -> bool {
        self.proxy.is_some()
    }

    /// Returns the `host:port` to which the socket connects. A proxy resolves the node's name itself.
    pub fn get_first_hop(&self) -> &str {
        let authority = self.proxy.as_ref().and_then(|(proxy, _)| proxy.uri().authority());
        authority.map_or(&self.address, |authority| authority.as_str())
    }

    /// Has the proxy at the other end of `socket`, if there is one, connect it to the node.
    pub async fn open_tunnel(&self, socket: TcpStream) -> io::Result<TcpStream> {
        let Some((proxy, destination)) = &self.proxy else { return Ok(socket) };
        let mut socket = Some(TokioIo::new(socket));
        let connector =
            service_fn(move |_: Uri| std::future::ready(socket.take().ok_or(io::Error::other("reused"))));
        let (uri, destination) = (proxy.uri().clone(), destination.clone());
        let result = if uri.scheme_str() == Some("http") {
            let tunnel =
                proxy.basic_auth().into_iter().cloned().fold(Tunnel::new(uri, connector), Tunnel::with_auth);
            tunnel.oneshot(destination).await.map_err(|error| describe_error(&error))
        } else {
            let socks = match proxy.raw_auth() {
                Some((user, password)) => {
                    SocksV5::new(uri, connector).with_auth(user.into(), password.into())
                }
                None => SocksV5::new(uri, connector),
            };
            socks.oneshot(destination).await.map_err(|error| describe_error(&error))
        };
        Ok(result?.into_inner())
    }
}

impl std::fmt::Display for Route {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.has_proxy() {
            true => write!(formatter, "{} through the proxy {}", self.address, self.get_first_hop()),
            false => formatter.write_str(&self.address),
        }
    }
}

fn is_valid_proxy(url: &str) -> bool {
    let proxy = Matcher::builder().all(url).build_lossy().intercept(&Uri::from_static("https://node/"));
    ["socks5://", "socks5h://", "http://"].iter().any(|scheme| url.starts_with(scheme))
        && proxy.is_some_and(|proxy| proxy.uri().port().is_some())
}

fn describe_error(error: &dyn Error) -> io::Error {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    io::Error::other(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_override_applies_before_no_proxy() {
        let overrides = BTreeMap::from([("n1.ada.example:7400".into(), "10.0.0.5:7400".into())]);
        let no_proxy = ["10.0.0.0/8".into(), "bohr.example".into()];
        let routing = Routing::new(Some("socks5://alice:secret@gateway:1080"), &no_proxy, overrides).unwrap();
        for (address, expected) in [
            ("n1.ada.example:7400", "10.0.0.5:7400"),
            ("n1.bohr.example:7400", "n1.bohr.example:7400"),
            ("n2.ada.example:7400", "n2.ada.example:7400 through the proxy gateway:1080"),
            ("[2001:db8::1]:7400", "[2001:db8::1]:7400 through the proxy gateway:1080"),
        ] {
            assert_eq!(routing.find_route(address).unwrap().to_string(), expected);
        }
        assert!(routing.find_route("node:1 HTTP/1.1\r\nHost: other:80").is_err());
    }

    #[test]
    fn invalid_settings_are_refused() {
        for url in [
            "",
            "gateway:3128",
            "https://gateway:3128",
            "socks4://gateway:1080",
            "http://gateway",
            "http://a b:1",
        ] {
            let result = Routing::new(Some(url), &[], BTreeMap::new());
            assert_eq!(result.err(), Some(RoutingError::InvalidProxy), "{url}");
        }
        let overrides = BTreeMap::from([("ada.n1".into(), "10.0.0.5:7400".into())]);
        assert_eq!(
            Routing::new(None, &[], overrides).err(),
            Some(RoutingError::InvalidAddress("ada.n1".into()))
        );
    }
}
