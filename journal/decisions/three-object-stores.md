# Google Cloud Storage, Azure, and one S3 SDK

## Problem

`gs://` and `azblob://` were refused. The S3 client used minio-go for requests and the AWS SDK for signatures and credential files, and it worked around the
former's retries, its sleep after an error, its listing iterator and its table of regions.

## Design

`bucket.Driver` sends one request through an SDK. Retries, timeouts, the silence timeout, the store's clock, metrics, paging, sharding and verified reads are
written once, above it. Drivers translate their errors to S3's codes, so one function decides what a failure proves.

The two new drivers are packages that only `cmd/ringlog` imports. Nearly every test binary imports `bucket`, and would otherwise link gRPC and OpenTelemetry.

## Traps, found by reading or by the tests with foreign responses

- The first driver used `cloud.google.com/go/storage`. It grew the program from 59 to 112 MB, and the resident memory of `--help` from 29 to 50 MB. It also runs the default
  credential chain, which ends at the metadata address, even if it gets an HTTP client. With the generated client that it wraps, the figures are 85 and 36 MB, including Azure's SDK and AWS's S3 client.
- Both take any 200 for a deletion, any 404 for a missing object, and any page for a range. `checkedTransport` refuses those; the test had ten failures without it.
- An ETag of these stores is no MD5, so every GET would have been sent twice. A download now says whether it matches the store's checksum.
- Azure documents that it drops a dot at the end of a path segment, and tenant IDs may end with one. Escaping only those dots would change the order of keys. Azurite does not
  drop them, so no test shows the collision.
- The identity and backups name endpoints that the client probes. A bearer token, unlike a signature, must not go there, so the new drivers only use the endpoints of their own URL.
  A new name of such a bucket therefore needs `admin rebind`.
- fake-gcs-server ignores `ifGenerationNotMatch` in a download, so the 304 of the real store is untested.
- The S3 client of the AWS SDK replaced minio-go at first. Its middleware raised the CPU time of bucket requests from 6.4 to 10.1 s in a closed loop on varied lines, and it needed five
  options and two edits of each request to behave as required. The driver now builds its four kinds of request itself, and uses the SDK for credentials and signatures.

## Not tested

Any real cloud, Azure's token credentials, the metadata services, and the throughput of slices under one write a second to a manifest root.
