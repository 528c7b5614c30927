# Node keys instead of a certificate authority

**Problem.** `cluster/ca.json` held the private key of the nodes' certificate authority, so every reader of the bucket or of an old
backup could act as a node. And RPC on loopback had no TLS, so a local process needed no token.

**Decision.** A node proves that it can write to the bucket, by registering the fingerprints of its keys. Package `ring/keyring`
states the rules.

## One key or two

The first design had one key in the data directory. It fails on removal. The discarded disk of a removed node must be worthless, but
a removed node serves requests until it is stopped, and a restart with the same key must join again.

| Option | Why not |
| --- | --- |
| Revoke at the removal | A removed node that is still behind the load balancer answers 503. |
| Revoke when the node records its stop | A dead or killed node records none. |
| The node rotates its key when it learns of the removal | Its peers learn first, and refuse it in between. |
| Only a key in memory | A peer without the bucket refuses a restarted node. |

So there are two. The process key is never stored, and needs no revocation. The disk key only bridges the time until peers know the
new process key, and counts only while the ring lists a member with it. Losing it costs nothing, so a missing, corrupt or unwritable
file stops no start. Two fingerprints of 16 bytes take as much of the ring as one public key.

What remains: a copy of a member's data directory is a credential until that node restarts without the file, or is removed.

## Unknown keys

A rate limit on reads of registrations bounds the bucket's load, but a flood of invented IDs then uses the quota that a new node needs.
A limit for each ID does not bound the load. Instead all handshakes share one listing, at most five a second, and only a changed
registration is read. With simulated time, 2,000 unknown keys in 4 s cause at most 28 requests, and delay a new node by at most 200 ms.

## Calls before the registration

A start asks whether its ID's holder runs, and whether peers see the same bucket, before it changes anything. A provisional key in the
bucket fails in just the cases that matter: the holder lacks the bucket, or the peers use another one. Those two methods are
therefore anonymous, with 4 KiB and 10 s for each connection.

## TLS everywhere

TLS only with `--auth=token` would split a cluster on loopback that changes its mode node by node, and would leave the operator's
token open to a bypass in header mode. So TLS is always on. One run of `BenchmarkSend` on 4 shared cores, with 64 messages in flight:

| Message | CPU without TLS | With TLS |
| --- | --- | --- |
| 2 KiB | 4.4 µs | 7.9 µs |
| 16 KiB | 19 µs | 38 µs |

Clusters on several machines paid that already. Local measurements now include it.
