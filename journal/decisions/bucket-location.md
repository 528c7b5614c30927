# Telling a copy of the bucket from the bucket

## Problem

The cluster ID, the certificate authority and the ring are objects, so a copy has them all. Nodes of a restore drill joined
the production ring: a drill line appeared in production, which answered 503 once the drill stopped.

## Options

| Rule | Fails when |
| --- | --- |
| Bind to the bucket's name and prefix | The copy has the same name on another server. |
| Bind to the whole URL | Nodes reach one store through different endpoints, or the store gets a new port. |
| Bind to an object's modification time | Replication and copies of a store's directory preserve it. |
| Accept a new endpoint if the old one is dead | That is exactly a disaster recovery from an older backup. |
| Accept it if the node has its original disk | The same, with the surviving nodes. |
| **List URLs, and add one only if a new object appears at a listed one** | The store has moved and the old endpoint is gone. One command then settles it. |

Only a write can show that two names lead to one bucket. The last rule is the only one whose failure is a refusal, and not
a mixed cluster. `ringlog objstore` reports the inode and birth time of its directory, so that `ringlog cluster` on other
ports needs no command.

One URL can also lead to two stores, as `minio:9000` does in two networks. A starting node therefore asks up to three
nodes of the ring for its new object too. That leaves one case: such a copy starts while those nodes are down.

A bucket of the first version records no location, so its copy cannot be refused. Binding replaces the authority, and the
RPC preface carries the authority's fingerprint, so the two at least never exchange a request.
