# Reaching the object store, and simulating it

## Problem

Every stored byte crosses the S3 client at least three times (flush, read for publishing, publish), and the simulated
store's CPU counts in the benchmark. Conditional PUT carries all agreement between nodes, so its outcome must never be
misreported.

## Hashing

By default, minio-go signs a plain-HTTP upload with SHA-256 over the whole body, and S3's ETag is an MD5. On the test
machine SHA-256 ran at 1.25 GB/s and MD5 at 0.64 GB/s. For 16 MiB, SHA-256 on both sides and MD5 on the server would add
13 + 13 + 26 ms (computed from those rates) to a PUT that costs 24 ms of CPU without them. Blocks have their own
checksums, so bodies are sent as `UNSIGNED-PAYLOAD`, and the simulated store's ETag is an XXH3. Headers are still
signed. That was wrong: damage in transit was found only after the WAL copies were gone. Uploads now carry
`Content-MD5`. On one thread of a busy machine, it raised the CPU of a 16 MiB PUT, for client and server, from 15–18 ms
to 83–90 ms (three runs each). `x-amz-checksum-crc32c` would cost almost nothing, but a store that predates it ignores the
header silently. The table has the costs without a checksum.

`go test ./internal/bucket -bench .`, client and server together, on a shared 32-core virtual machine:

| Operation | CPU, 32 threads | CPU, 1 thread |
| --- | --- | --- |
| PUT 1 KiB, synced | 1.6 ms | 0.70 ms |
| Range GET 1 KiB | 0.94 ms | 0.17 ms |
| PUT 16 MiB, synced | 24 ms | 24 ms |
| Range GET 16 MiB | 19 ms | 17 ms |
| LIST of 1 key among 100,000 | 0.86 ms | not measured |
| LIST of 100,000 keys | 2.7 s | not measured |

A small request costs five times as much with 32 threads as with one. The profile's largest entries were system calls
and futex wake-ups, not signing, so the signature code was left simple.

## What the library does that is unsafe here

Found by reading its source, before any test failed:

- It retries every PUT whose body can seek. After a lost reply, the retry of a conditional PUT gets 412, which would
  report an applied write as failed. Its retries are off, and the package retries everything except conditional PUT.
- Its listing iterator ends without an error when the context is canceled, so a timeout looks like a complete, shorter
  listing. Garbage collection acts on listings. Each page therefore checks the context afterwards.
- Its credential chain turns every failure into anonymous access, and its IAM provider falls back to the instance
  metadata address. The package selects exactly one source instead.
- It reports any 404 as `NoSuchKey`, any 200 as a stored object, and any XML or HTML page as an empty listing (found
  later, behind a misrouted proxy). A `RoundTripper` under the library now accepts only the store's own responses.
- `net/http` may read a request body after the request has failed, when the caller is reusing the buffer. The body's
  reader is revoked before `Put` returns.

## Layout of the simulated store

Mapping keys to paths makes LIST a directory walk, cannot hold both `a` and `a/b`, and needs care with `..` and long
names. Files are instead named by a hash of the key and carry the key in a trailer; LIST reads a B-tree in memory. The
costs are a start that opens every file, and a directory that `ls` cannot explain.
