"""Authentication, and request forms that boto3 does not send over plain HTTP."""

import base64
import hashlib
import http.client
import socket
import subprocess
import zlib
from urllib.parse import urlsplit

import pytest

from support import (
    ACCESS_KEY,
    MIB,
    SECRET_KEY,
    expect_error,
    list_keys,
    read_object,
    send_request,
    sign_headers,
)


def test_only_sigv4_with_the_configured_keys_is_accepted(gateway, s3, target, url):
    s3.put_object(**target, Body=b"data")
    assert send_request("GET", url, sign_headers("GET", url)) == (200, b"data")
    assert send_request("GET", url, {})[0] == 403
    for keys in [(ACCESS_KEY, "wrong"), ("wrong", SECRET_KEY)]:
        assert send_request("GET", url, sign_headers("GET", url, keys=keys))[0] == 403
    with expect_error(403, "AccessDenied"):
        gateway.create_client(signature_version="s3").get_object(**target)


def test_presigned_url_permits_only_the_signed_request(gateway, s3, target):
    client = gateway.create_client(signature_version="s3v4")
    put_url, get_url = (client.generate_presigned_url(name, target) for name in ["put_object", "get_object"])
    assert send_request("PUT", put_url, {}, b"data")[0] == 200
    s3.put_object(**target | {"Key": "secret"}, Body=b"secret")
    assert send_request("PUT", put_url, {"x-amz-copy-source": f"{target['Bucket']}/secret"})[0] == 403
    assert send_request("DELETE", put_url, {})[0] == 403
    assert send_request("GET", get_url, {}) == (200, b"data")


def test_trailing_checksum_is_verified(s3, target, url):
    headers = {
        "content-encoding": "aws-chunked",
        "x-amz-decoded-content-length": "4",
        "x-amz-trailer": "x-amz-checksum-crc32",
    }
    headers = sign_headers("PUT", url, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", headers)
    trailer = b"0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % base64.b64encode(
        zlib.crc32(b"data").to_bytes(4, "big")
    )
    assert send_request("PUT", url, headers, b"2\r\nda\r\n2\r\nta\r\n" + trailer)[0] == 200
    for body in [
        b"4\r\nDATA\r\n" + trailer,
        b"2\r\nda\r\n",
        b"2\r\nda\r\n0\r\n\r\n",
        b"4\r\nDATA\r\n0\r\n\r\n",
    ]:
        assert send_request("PUT", url, headers, body)[0] == 400, body
    assert read_object(s3, target) == b"data"
    assert "ContentEncoding" not in s3.head_object(**target)


@pytest.mark.parametrize("size", [4, MIB])
def test_altered_or_truncated_body_is_not_stored(s3, bucket, url, size):
    headers = sign_headers("PUT", url, hashlib.sha256(bytes(size)).hexdigest())
    assert send_request("PUT", url, headers, b"x" * size)[0] == 400

    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
    connection.request(
        "PUT", urlsplit(url).path, bytes(size), sign_headers("PUT", url) | {"content-length": size + 1}
    )
    connection.sock.shutdown(socket.SHUT_WR)
    assert connection.getresponse().status == 400
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize("name", ["Content-Type", "Content-Disposition"])
def test_header_value_that_is_not_utf8_is_refused(s3, bucket, url, name):
    status, body = send_request("PUT", url, sign_headers("PUT", url) | {name: b"caf\xe9"}, b"data")
    assert status == 400
    assert name.lower().encode() in body
    assert list_keys(s3, bucket) == []


def test_key_that_xml_cannot_carry_fails_an_unencoded_listing(gateway, s3, bucket):
    s3.put_object(Bucket=bucket, Key="a\x01")
    url = f"{gateway.endpoint}/{bucket}"
    status, body = send_request("GET", url, sign_headers("GET", url))
    assert status == 400
    assert b"encoding-type=url" in body
    assert list_keys(s3, bucket) == ["a\x01"]


@pytest.mark.parametrize("name", ["JESPER_S3_ACCESS_KEY", "JESPER_S3_SECRET_KEY"])
def test_gateway_does_not_start_without_credentials(pool, monkeypatch, capfd, name):
    monkeypatch.setenv(name, "")
    with pytest.raises(subprocess.CalledProcessError) as raised:
        pool.run_command("s3", "serve", "--listen=127.0.0.1:0")
    assert raised.value.returncode == 2
    assert name in capfd.readouterr().err


def test_copy_from_a_name_that_amazon_forbids_has_the_same_access_checks(gateway, s3, target, url):
    s3.create_bucket(Bucket="A_")
    s3.put_object(Bucket="A_", Key="a/b c", Body=b"data")
    headers = {"x-amz-copy-source": "/A_/a/b%20c"}
    presigned_url = gateway.create_client(signature_version="s3v4").generate_presigned_url(
        "put_object", target
    )
    assert send_request("PUT", url, headers)[0] == 403
    assert send_request("PUT", presigned_url, headers)[0] == 403
    assert (
        send_request("PUT", url, sign_headers("PUT", url, headers=headers, keys=(ACCESS_KEY, "wrong")))[0]
        == 403
    )
    assert send_request("PUT", url, sign_headers("PUT", url, headers=headers))[0] == 200
    assert read_object(s3, target) == b"data"
