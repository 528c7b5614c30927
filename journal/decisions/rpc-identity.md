# Identity of RPC peers

## Problem

RPCs were addressed by host and port alone, and addresses are reused: pod IPs, swapped ports, a stale ring.

- Two clusters on loopback that reused ports exchanged replica summaries. One then answered every read with "no read
  quorum" for good.
- The quorum client took a reply for that of the rank that it had asked, so one replica could count twice.
- A replica whose ring gave its own address for a peer sent itself a summary through the local bypass, with the
  partition's lock held, and deadlocked. Nobody predicted this: the regression test for the double count hung on it.

## Options

| Option | Cost | Covers |
| --- | --- | --- |
| Put the rank in each replica request or reply | Bytes and a check in each message | Only the methods that remember to check |
| Put the node ID in each frame | Bytes and a check in each message | Every method |
| Name the cluster and the node in the preface | Nothing for each message, except a longer map key | Every method |

The last was chosen. A TCP connection ends with the process that accepted it, so one check is enough. The client's
functions take a `model.Peer`, so a caller cannot omit the node, and health is tracked for each peer and not each address.

The cluster ID has its own object, because nodes talk before the first ring exists. The generation is not part of the
identity: a ring may lag a restart, and votes already carry it.
