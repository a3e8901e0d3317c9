//! Reads and deletes keys that are not UTF-8.
//!
//! s3s refuses such a path before it verifies the signature, which covers the path. So a request whose SigV4 signature
//! matches gets a placeholder path and the signature of that path. s3s then makes all its checks, such as the expiry.

use hmac::{Hmac, KeyInit, Mac};
use hyper::Method;
use hyper::header::AUTHORIZATION;
use hyper::http::Extensions;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use s3s::HttpRequest;
use sha2::{Digest, Sha256};

use crate::attributes::{get_header, get_parameter};

const PLACEHOLDER_NAME: &str = "binary-key";
const SIGNATURE_PARAMETER: &str = "X-Amz-Signature";
const QUERY_ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const PATH_ESCAPED: &AsciiSet = &QUERY_ESCAPED.remove(b'/');

/// The name that [`PLACEHOLDER_NAME`] stands for.
#[derive(Clone)]
struct BinaryName(Vec<u8>);

/// Returns the name of a request's key, which s3s has parsed as `parsed_name`.
pub(crate) fn get_key_name<'a>(extensions: &'a Extensions, parsed_name: &'a str) -> &'a [u8] {
    extensions.get().map_or(parsed_name.as_bytes(), |BinaryName(name)| name)
}

/// Returns `None` and changes nothing unless `request` is a correctly signed read or delete of such a key.
pub(crate) fn replace_binary_key<B>(request: &mut HttpRequest<B>, secret_key: &str) -> Option<()> {
    let path = Vec::from_iter(percent_decode_str(request.uri().path()));
    if str::from_utf8(&path).is_ok()
        || ![Method::GET, Method::HEAD, Method::DELETE].contains(request.method())
        || get_parameter(request.uri(), "uploadId").is_some()
    {
        return None;
    }
    let mut segments = path.strip_prefix(b"/")?.splitn(2, |&byte| byte == b'/');
    let (bucket, name) = (segments.next()?, segments.next()?);
    let signature = get_signature_field(request, "Signature")?;
    let expected = sign_request(request, &percent_encode(&path, PATH_ESCAPED).to_string(), secret_key)?;
    expected.verify_slice(&hex::decode(&signature).ok()?).ok()?;

    let new_path = format!("/{}/{PLACEHOLDER_NAME}", percent_encode(bucket, PATH_ESCAPED));
    let new_signature = hex::encode(sign_request(request, &new_path, secret_key)?.finalize().into_bytes());
    let query = request.uri().query().unwrap_or_default().replace(&signature, &new_signature);
    let uri = format!("{new_path}?{query}").parse().ok()?;
    if let Some(value) = get_header(request.headers(), AUTHORIZATION.as_str()) {
        request.headers_mut().insert(AUTHORIZATION, value.replace(&signature, &new_signature).parse().ok()?);
    }
    *request.uri_mut() = uri;
    request.extensions_mut().insert(BinaryName(name.to_vec()));
    Some(())
}

fn is_presigned<B>(request: &HttpRequest<B>) -> bool {
    get_parameter(request.uri(), SIGNATURE_PARAMETER).is_some()
}

fn get_signature_field<B>(request: &HttpRequest<B>, name: &str) -> Option<String> {
    if is_presigned(request) {
        return get_parameter(request.uri(), &format!("X-Amz-{name}"));
    }
    let fields = get_header(request.headers(), AUTHORIZATION.as_str())?;
    fields.split([',', ' ']).find_map(|field| field.strip_prefix(name)?.strip_prefix('=')).map(String::from)
}

/// Returns the SigV4 signature that `request` has with the canonical `path`.
fn sign_request<B>(request: &HttpRequest<B>, path: &str, secret_key: &str) -> Option<Hmac<Sha256>> {
    let (uri, headers) = (request.uri(), request.headers());
    let (date, payload_hash) = match is_presigned(request) {
        true => (get_parameter(uri, "X-Amz-Date")?, "UNSIGNED-PAYLOAD".into()),
        false => (get_header(headers, "x-amz-date")?, get_header(headers, "x-amz-content-sha256")?),
    };
    let mut parameters = Vec::from_iter(
        form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
            .filter(|(name, _)| name != SIGNATURE_PARAMETER)
            .map(|(name, value)| {
                [name, value].map(|text| percent_encode(text.as_bytes(), QUERY_ESCAPED).to_string())
            }),
    );
    parameters.sort();
    let query = Vec::from_iter(parameters.iter().map(|pair| pair.join("="))).join("&");
    let (signed_headers, mut header_lines) = (get_signature_field(request, "SignedHeaders")?, String::new());
    for name in signed_headers.split(';') {
        let value = Vec::from_iter(get_header(headers, name)?.split_ascii_whitespace()).join(" ");
        header_lines += &format!("{name}:{value}\n");
    }
    let method = request.method();
    let hash = Sha256::digest(format!(
        "{method}\n{path}\n{query}\n{header_lines}\n{signed_headers}\n{payload_hash}"
    ));

    let credential = get_signature_field(request, "Credential")?;
    let (_, scope) = credential.split_once('/')?;
    let create_mac = |key: &[u8], text: &str| {
        Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts a key of any length").chain_update(text)
    };
    let derive_key = |key: Vec<u8>, field| create_mac(&key, field).finalize().into_bytes().to_vec();
    let key = scope.split('/').fold(format!("AWS4{secret_key}").into_bytes(), derive_key);
    Some(create_mac(&key, &format!("AWS4-HMAC-SHA256\n{date}\n{scope}\n{}", hex::encode(hash))))
}
