"""Every operation and parameter in botocore's model of S3 is implemented or refused."""

import base64
import datetime

import pytest
from botocore import xform_name
from botocore.exceptions import ClientError
from botocore.session import get_session

from support import expect_error, list_keys, read_object, send_request, sign_headers

MODEL = get_session().get_service_model("s3")
CONTENT = "CacheControl ContentDisposition ContentEncoding ContentLanguage ContentType Expires"
CHECKSUMS = "ChecksumCRC32 ChecksumCRC32C ChecksumCRC64NVME ChecksumSHA1 ChecksumSHA256"
BODY = f"Body ContentLength ContentMD5 ChecksumAlgorithm {CHECKSUMS}"
CONDITIONS = "IfMatch IfModifiedSince IfNoneMatch IfUnmodifiedSince"
SOURCE_CONDITIONS = " ".join(f"CopySource{name}" for name in CONDITIONS.split())
READ = f"{CONDITIONS} Range ChecksumMode " + " ".join(f"Response{name}" for name in CONTENT.split())
LISTING = "Delimiter EncodingType Prefix"
# The optional parameters of each implemented operation.
IMPLEMENTED = {
    "AbortMultipartUpload": "",
    "CompleteMultipartUpload": f"MultipartUpload {CHECKSUMS} ChecksumType MpuObjectSize IfMatch IfNoneMatch",
    "CopyObject": f"{CONTENT} {SOURCE_CONDITIONS} IfMatch IfNoneMatch Metadata MetadataDirective",
    "CreateBucket": "CreateBucketConfiguration",
    "CreateMultipartUpload": f"{CONTENT} Metadata ChecksumType",
    "DeleteBucket": "",
    "DeleteObject": "IfMatch",
    "DeleteObjects": "ChecksumAlgorithm",
    "GetBucketLocation": "",
    "GetBucketVersioning": "",
    "GetObject": READ,
    "GetObjectTagging": "",
    "HeadBucket": "",
    "HeadObject": READ,
    "ListBuckets": "MaxBuckets ContinuationToken Prefix",
    "ListMultipartUploads": f"{LISTING} KeyMarker MaxUploads UploadIdMarker",
    "ListObjects": f"{LISTING} Marker MaxKeys",
    "ListObjectsV2": f"{LISTING} ContinuationToken FetchOwner MaxKeys StartAfter",
    "ListParts": "MaxParts PartNumberMarker",
    "PutObject": f"{BODY} {CONTENT} Metadata IfMatch IfNoneMatch",
    "UploadPart": BODY,
    "UploadPartCopy": f"{SOURCE_CONDITIONS} CopySourceRange",
}


def build_argument(shape):
    match shape.type_name:
        case "structure":
            names = list(shape.members)[:1] if shape.is_tagged_union else shape.required_members
            return {name: build_argument(shape.members[name]) for name in names}
        case "list":
            return [build_argument(shape.member)]
        case "string":
            return "x" * max(1, shape.metadata.get("min", 1))
        case "timestamp":
            return datetime.datetime.now(datetime.UTC)
    return {"blob": b"payload", "boolean": True}.get(shape.type_name, 1)


@pytest.fixture(scope="module")
def client(gateway):
    return gateway.create_client(inject_host_prefix=False, signature_version="s3v4")


@pytest.mark.parametrize("operation", MODEL.operation_names)
def test_unimplemented_operation_or_parameter_is_refused_without_effect(client, target, operation):
    shape = MODEL.operation_model(operation).input_shape
    known = target | {"CopySource": target, "Delete": {"Objects": [{"Key": target["Key"]}]}}
    required = build_argument(shape) | {name: known[name] for name in known if name in shape.members}
    requests = [required]
    if operation in IMPLEMENTED:
        names = shape.members.keys() - required.keys() - set(IMPLEMENTED[operation].split())
        requests = [required | {name: build_argument(shape.members[name])} for name in sorted(names)]
    client.put_object(**target, Body=b"original")
    for arguments in requests:
        with pytest.raises(ClientError) as raised:
            getattr(client, xform_name(operation))(**arguments)
        assert raised.value.response["ResponseMetadata"]["HTTPStatusCode"] == 501, arguments
    assert read_object(client, target) == b"original"


def test_unknown_or_misplaced_parameters_and_headers_are_refused(s3, target, url):
    s3.put_object(**target, Body=b"original")
    s3.create_bucket(Bucket="B_")
    s3.put_object(Bucket="B_", Key="source")
    escaped_source = {"x-amz-copy-source": "B_/source"}
    for method, query, headers, status in [
        *((method, "?future", {}, 501) for method in ["GET", "HEAD", "PUT", "DELETE"]),
        *((method, "", {"x-amz-future": "1"}, 501) for method in ["GET", "HEAD", "PUT", "DELETE"]),
        ("PUT", "?partNumber=1", {}, 501),
        ("PUT", "?uploadId=1", {}, 501),
        ("PUT", "?x-id=CopyObject", {}, 501),
        ("PUT", "?x-amz-acl=private", {}, 501),
        ("PUT", "?future", escaped_source, 501),
        ("PUT", "?X-Amz-Tagging=a", escaped_source, 501),
        ("PUT", "", escaped_source | {"x-amz-copy-source-range": "bytes=0-0"}, 501),
        ("PUT", "", {"Content-Range": "bytes 8-8/9"}, 501),
        ("PUT", "", {"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"}, 501),
        ("DELETE", "", {"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"}, 501),
        ("DELETE", "", {"Range": "bytes=0-0"}, 501),
        ("DELETE", "?versionId=null&versionId=other", {}, 501),
        ("GET", "?response-content-type=a&response-content-type=b", {}, 400),
        ("GET", "?response-content-language=a%0Ab", {}, 400),
        ("GET", "?x-id=GetObject", {"X-Forwarded-Proto": "https"}, 200),
    ]:
        response = send_request(method, url + query, sign_headers(method, url + query, headers=headers))
        assert response[0] == status, (method, query, headers, response)
    assert read_object(s3, target) == b"original"


def test_private_acl_is_refused_only_in_a_shared_bucket(pool, s3, target):
    pool.run_command("namespace", "create", "published", "--shared")
    shared = target | {"Bucket": "published"}
    for operation, arguments in [
        (s3.put_object, {}),
        (s3.copy_object, {"CopySource": target}),
        (s3.create_multipart_upload, {}),
    ]:
        operation(**target, **arguments, ACL="private")
        with expect_error(501, "NotImplemented"):
            operation(**shared, **arguments, ACL="private")
    s3.create_bucket(Bucket=target["Bucket"], ACL="private")
    with expect_error(501, "NotImplemented"):
        s3.create_bucket(Bucket="published", ACL="private")
    assert list_keys(s3, "published") == []


def test_unsupported_bucket_configuration_creates_nothing(s3):
    for configuration in [{"Bucket": {"Type": "Directory"}}, {"Tags": [{"Key": "a", "Value": "b"}]}]:
        with pytest.raises(ClientError):
            s3.create_bucket(Bucket="configured", CreateBucketConfiguration=configuration)
    with expect_error(404, "404"):
        s3.head_bucket(Bucket="configured")


def test_bulk_delete_with_a_wrong_digest_deletes_nothing(gateway, s3, bucket):
    s3.put_object(Bucket=bucket, Key="a")
    url, body = f"{gateway.endpoint}/{bucket}?delete", b"<Delete><Object><Key>a</Key></Object></Delete>"
    for name, length in [("content-md5", 16), ("x-amz-checksum-crc32", 4)]:
        headers = sign_headers("POST", url, headers={name: base64.b64encode(bytes(length)).decode()})
        assert b"BadDigest" in send_request("POST", url, headers, body)[1]
    assert list_keys(s3, bucket) == ["a"]


def test_listing_returns_the_owner_on_request(s3, bucket):
    s3.put_object(Bucket=bucket, Key="a")
    assert s3.list_objects_v2(Bucket=bucket, FetchOwner=True)["Contents"][0]["Owner"]["ID"] == "lab-00"
