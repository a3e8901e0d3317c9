//! TLS 1.3 with Ed25519 raw public keys (RFC 7250).
//!
//! The handshake proves only that the remote endpoint holds the key that it presented. The dialer then compares
//! that key with its target before it sends any frame, and the acceptor passes it to the authorizer.

use std::io;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use jesper_types::{Level, get_supported_levels};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, CommonState, Connection, DigitallySignedStruct,
    DistinguishedName, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;

use crate::datagram_cipher::DatagramSecrets;
use crate::records::{CIPHER_SUITE, RecordLayer, split_off_record};
use crate::{KeyBytes, LabBytes};

/// The DER that precedes the 32-byte seed in an Ed25519 PKCS #8 document (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER that precedes the 32-byte key in an Ed25519 SubjectPublicKeyInfo (RFC 8410).
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// Holds a whole flight of the handshake.
const HANDSHAKE_BUFFER_BYTES: usize = 1024;

/// What an endpoint presents to others: its key, its pool, its lab and its levels.
#[derive(Clone)]
pub struct Identity {
    pub(crate) pool_id: [u8; 32],
    pub(crate) lab: LabBytes,
    pub(crate) levels: RangeInclusive<Level>,
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
}

/// The result of a handshake.
pub(crate) struct TlsSession {
    /// The key that the remote endpoint proved.
    pub remote_key: KeyBytes,
    pub records: RecordLayer,
    pub datagram_secrets: DatagramSecrets,
    /// From the first flight to the end of the handshake.
    pub round_trip: Duration,
    /// The bytes that were read after the handshake's last record.
    pub unread: Vec<u8>,
}

impl Identity {
    /// `secret_seed` is an Ed25519 private key. `lab` is passed to the remote endpoint's authorizer.
    pub fn new(secret_seed: &[u8; 32], pool_id: [u8; 32], lab: LabBytes) -> Self {
        let (client, server) = build_configs(secret_seed).expect("every 32-byte seed is a valid Ed25519 key");
        let levels = get_supported_levels();
        Self { pool_id, lab, levels, client_config: Arc::new(client), server_config: Arc::new(server) }
    }

    /// Presents `levels` instead of those of this process.
    pub fn with_levels(self, levels: RangeInclusive<Level>) -> Self {
        Self { levels, ..self }
    }

    /// Returns the dialer's TLS settings, with which any rustls client can connect to a node.
    pub fn get_client_config(&self) -> Arc<ClientConfig> {
        self.client_config.clone()
    }

    pub(crate) async fn connect_tls(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<TlsSession> {
        // Keys identify endpoints. An IP address as the name suppresses the SNI extension.
        let tls = ClientConnection::new(self.get_client_config(), Ipv4Addr::UNSPECIFIED.into());
        run_handshake(socket, tls.map_err(io::Error::other)?.into()).await
    }

    pub(crate) async fn accept_tls(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<TlsSession> {
        let tls = ServerConnection::new(self.server_config.clone());
        run_handshake(socket, tls.map_err(io::Error::other)?.into()).await
    }
}

/// Gives `tls` one record at a time, so that it buffers none of the data that follows the handshake.
async fn run_handshake(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    mut tls: Connection,
) -> io::Result<TlsSession> {
    let (mut unread, mut first_flight_at) = (Vec::with_capacity(HANDSHAKE_BUFFER_BYTES), None);
    loop {
        while tls.is_handshaking()
            && let Some(record) = split_off_record(&mut &mut *unread).map_err(io::Error::other)?
        {
            let (length, mut record) = (record.len(), &*record);
            while !record.is_empty() && tls.read_tls(&mut record)? > 0 {}
            tls.process_new_packets().map_err(io::Error::other)?;
            unread.drain(..length);
        }
        let mut flight = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut flight)?;
        }
        socket.write_all(&flight).await?;
        if !tls.is_handshaking() {
            let remote_key = get_remote_key(&tls)?;
            let (renewal_secrets, datagram_secrets) = export_secrets(&tls).map_err(io::Error::other)?;
            let secrets = tls.dangerous_extract_secrets().map_err(io::Error::other)?;
            let records = RecordLayer::new(secrets, renewal_secrets);
            let round_trip = first_flight_at.as_ref().map(Instant::elapsed).unwrap_or_default();
            return Ok(TlsSession { remote_key, records, datagram_secrets, round_trip, unread });
        }
        if !flight.is_empty() {
            first_flight_at.get_or_insert_with(Instant::now);
        }
        if socket.read_buf(&mut unread).await? == 0 {
            return Err(io::Error::other("the remote endpoint closed the connection during the handshake"));
        }
    }
}

/// Returns the secrets for renewing the record keys, to send and to receive, and those of the datagrams (RFC 8446,
/// section 7.5).
fn export_secrets(tls: &Connection) -> Result<([[u8; 32]; 2], DatagramSecrets), rustls::Error> {
    let mut secrets = [[0; 32]; 5];
    tls.export_keying_material(secrets.as_flattened_mut(), b"EXPORTER-jesper", None)?;
    if matches!(tls, Connection::Server(_)) {
        secrets[..4].rotate_left(2);
    }
    let [send_secret, send_key, receive_secret, receive_key, id] = secrets;
    let connection_id = *id.first_chunk().expect("a connection id is shorter than a secret");
    Ok(([send_secret, receive_secret], DatagramSecrets { connection_id, send_key, receive_key }))
}

/// Returns the dialer's and the acceptor's result of one handshake.
#[cfg(test)]
pub(crate) async fn create_session_pair() -> [TlsSession; 2] {
    let (identity, (dialed, accepted)) = (Identity::new(&[1; 32], [0; 32], [0; 16]), tokio::io::duplex(4096));
    tokio::try_join!(identity.connect_tls(dialed), identity.accept_tls(accepted)).unwrap().into()
}

fn build_configs(secret_seed: &[u8; 32]) -> Result<(ClientConfig, ServerConfig), rustls::Error> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![*CIPHER_SUITE],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });
    let document = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, secret_seed].concat());
    let signing_key = aws_lc_rs::sign::any_eddsa_type(&document)?;
    let public_key = signing_key.public_key().ok_or(CertificateError::BadEncoding)?.to_vec();
    let key = Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key));
    let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    client.resumption = Resumption::disabled();
    client.enable_secret_extraction = true;

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.enable_secret_extraction = true;
    Ok((client, server))
}

fn get_remote_key(connection: &CommonState) -> io::Result<KeyBytes> {
    let presented = connection.peer_certificates().and_then(<[_]>::first);
    presented.ok_or(rustls::Error::NoCertificatesPresented).and_then(parse_key).map_err(io::Error::other)
}

fn parse_key(presented: &CertificateDer<'_>) -> Result<KeyBytes, rustls::Error> {
    let key = presented.strip_prefix(SPKI_PREFIX).and_then(|key| key.try_into().ok());
    key.ok_or(CertificateError::BadEncoding.into())
}

/// Accepts any Ed25519 key whose holder signed the handshake transcript.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that rustls declares identically in its client and server verifier traits.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls13_signature_with_raw_key(message, &presented.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        parse_key(presented).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for RawKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_key(presented).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
