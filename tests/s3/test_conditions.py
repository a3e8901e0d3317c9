"""ETag lists, If-Range, and copies of an object onto itself."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from support import expect_error, read_object, send_request, sign_headers


def send_get(url, headers):
    return send_request("GET", url, sign_headers("GET", url, headers=headers))


def test_etag_lists_match_any_member(s3, target, url):
    etag = s3.put_object(**target, Body=b"data")["ETag"]
    for condition, if_match_status, if_none_match_status in [
        (f'"other", {etag}', 200, 304),
        (f'{etag},W/"other"', 200, 304),
        ("*", 200, 304),
        (f"W/{etag}", 412, 304),
        ('"other", "*"', 412, 200),
        (f'"a,{etag[1:-1]},b"', 412, 200),
    ]:
        assert send_get(url, {"If-Match": condition})[0] == if_match_status, condition
        assert send_get(url, {"If-None-Match": condition})[0] == if_none_match_status, condition
    with expect_error(412, "PreconditionFailed"):
        s3.copy_object(**target, CopySource=target, CopySourceIfNoneMatch=f'"other", {etag}')
    with expect_error(412, "PreconditionFailed"):
        s3.put_object(**target, IfMatch=f"W/{etag}")
    s3.put_object(**target, IfMatch=f'"other", {etag}')


def test_resumed_download_never_joins_two_versions(s3, target, url):
    def put_value(value):
        s3.put_object(**target, Body=value)
        headers = s3.head_object(**target)["ResponseMetadata"]["HTTPHeaders"]
        return headers["etag"], headers["last-modified"]

    def resume_download(validator):
        return send_get(url, {"Range": "bytes=4-", "If-Range": validator})

    for _ in range(3):
        etag, date = put_value(b"old value")
        assert resume_download(etag) == resume_download(date) == (206, b"value")
        assert resume_download(f"W/{etag}") == resume_download("?") == (200, b"old value")
        # These versions usually have the same date as the old one.
        for value in [b"new contents", b"new"]:
            put_value(value)
            assert resume_download(etag) == resume_download(date) == (200, value)
        time.sleep(1.1)


def test_copy_onto_itself_never_undoes_a_concurrent_put(s3, target):
    s3.put_object(**target)
    stop_event = threading.Event()

    def copy_repeatedly():
        while not stop_event.is_set():
            try:
                s3.copy_object(**target, CopySource=target, MetadataDirective="REPLACE")
            except ClientError as error:
                assert error.response["Error"]["Code"] == "OperationAborted"

    with ThreadPoolExecutor() as executor:
        copies = [executor.submit(copy_repeatedly) for _ in range(3)]
        try:
            for index in range(30):
                s3.put_object(**target, Body=bytes([index]))
                assert read_object(s3, target) == bytes([index])
        finally:
            stop_event.set()
    for copy in copies:
        copy.result()


def test_not_modified_response_has_the_cache_headers(s3, target):
    etag = s3.put_object(**target, Body=b"data", CacheControl="max-age=60")["ETag"]
    for read in (s3.get_object, s3.head_object):
        with pytest.raises(ClientError) as raised:
            read(**target, IfNoneMatch=etag)
        response = raised.value.response["ResponseMetadata"]
        assert response["HTTPStatusCode"] == 304
        assert (response["HTTPHeaders"]["etag"], response["HTTPHeaders"]["cache-control"]) == (
            etag,
            "max-age=60",
        )
