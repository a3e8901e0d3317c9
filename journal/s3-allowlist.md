# The gateway's allowlist

s3s routes by the subresources that it knows and ignores the others. With boto3 1.45, `put_object_annotation` therefore overwrote the object.
A test that sends every operation and unimplemented parameter of botocore's model failed for 40 operations.

| Option | Result |
|---|---|
| Extend the denylist, or update s3s | Right only until S3's next addition |
| Refuse every unknown header | Proxies and SDKs add their own |
| An allowlist per operation for the query, and for `x-amz-*`, `If-*`, range and digest headers (chosen) | No failure in that test with boto3 1.45.11 and 1.45.15. rclone 1.60 and 1.73, zarr, s3fs, pyarrow and the AWS CLI work |

Wrong guesses:

- That s3s refuses unknown XML elements. It skips them, so CreateBucket accepted tags. Elements have an allowlist too.
- That a listing could name a Latin-1 key in `NextMarker`. The next request then fails its signature check, so that marker is opaque.

`ACL=private` in a shared bucket could be honoured by encrypting that one object. But rclone 1.60 sends it by default, so its uploads
would become unreadable to other labs without an error. It is refused, with the rclone option in the message.

rclone asks for URL encoding only after an XML syntax error, and gave up after our status 400. It now gets invalid XML, and other clients keep
the error. Version 1.60 first retries for about 45 s, which `list_url_encode=true` avoids.

A copy onto itself, by which rclone sets a time, wrote its source back over a concurrent put in the first iteration of the new test.
It is now a compare-and-set on the source's version.
