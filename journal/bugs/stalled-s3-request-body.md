# A stalled XML request body held its S3 connection for ever

- **Found by** a model, by reading. It suspected uploads, whose bodies already had a timeout. A bulk delete with half of its body got no response.
- **Cause:** s3s reads an XML body before it calls the gateway, without a timeout.
- **Fix:** such a body also fails after 60 s without a byte. s3s reports that with status 500, which clients retry.
- **Cost:** none.
- **Test:** `test_stalled_s3_request_body`.
