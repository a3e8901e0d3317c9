# Suspected: the S3 gateway stores altered header values

A model suspected this by reading `get_header`, which replaces bytes that are not UTF-8. The bug does not exist: s3s refuses such a
value with 400 before the gateway reads it. That was tried on 0.2.0 with all six content headers in PutObject, CopyObject and
CreateMultipartUpload. `test_header_value_that_is_not_utf8_is_refused` guards against a change in s3s.
