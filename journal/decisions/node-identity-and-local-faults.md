# Node identity, local faults and readiness

## Problem

Users' runs of the first release lost or hid lines without any fault in the replica protocol:

- A second deployment with the same IDs took them over, and its empty nodes caught up from each other: 240 to 330 of 360 lines.
- Nodes on each other's directories were ready, and returned 240 of 360 lines.
- Nodes acknowledged pushes into deleted files, and a WAL without its segments counted as the same disk.
- A node whose writes failed stayed ready, and blocked `admin flush` and `remove-node`.

The choices below were made by argument, except where a number is given.

## Who holds an ID

| Option | Assessment |
| --- | --- |
| A lease in the bucket | With a 10 s timeout, 1,000 nodes write over 100 PUTs a second, and a bucket outage expires every lease. |
| **Probe the holder over RPC** | No cost while idle. A refused connection or another process at the address proves an exit, so an ordinary restart does not wait. |

- A start fails, and does not wait, if the holder answers. A duplicate deployment that waited would take over, with empty
  disks, when the first one is killed. It waits only for a holder that is stopping.
- The registration's PUT is conditional on the holder that was probed, so the loser of two simultaneous starts probes the
  winner. The RPC server therefore runs before the registration, with only the probe enabled.
- The probe tries with and without TLS. Otherwise a duplicate on loopback sees a silent holder, and takes over after 10 s.
- A superseded node finds out from its registration. It reads that every 2 s only while a peer is silent or the ring shows
  another generation, and otherwise once a minute.

## What a local fault does

| Option | Assessment |
| --- | --- |
| Exit | Simplest. But the open descriptors of deleted files may be the last copy of a record, and a transient error would need a supervisor. |
| A "faulty" node state in the ring | Every caller that picks a node would need a new case. |
| Restart the services inside the process | Every service would have to release its metrics, caches and goroutines. |
| **Refuse RPC connections, and send no summaries** | Every other node already handles a dead one. The node still forwards requests, and `/ready` gives the reason. |

An isolated replica keeps flushing. If saving the notice failed, it would upload the same records every few seconds, so
its disk changes are deferred and reported as done. No peer can learn of them before they are applied.

A wrong clock only ends readiness. The first plan isolated that node too, but its clock needs the peers to recover, and
a wrong clock in the bucket would have isolated all nodes from each other.

## Which files a WAL must have

| Option | Assessment |
| --- | --- |
| Rewrite the inventory at each release | A full disk could not free a segment. |
| **Rewrite it for each new segment; a release is a rename** | Two more syncs for each 8 MiB. |
| Seal the last segment at a stop | Finds no cut after SIGKILL. |
| Preallocate segments, so that a cut changes the size | Finds no damaged last commit. |
| **Write the position after each commit, without a sync** | One 13-byte write. Exact after a process crash, and a lower bound after a power loss. |

Each commit checks that the segment's path still names the open file. With `stat`, the CPU time of a 30 KB commit rose from
0.20 to 0.29 ms (means of four alternating runs of 5,000 commits, on a busy machine). The likely cause is that Linux gives
a file a fine-grained timestamp, and so a journal update, at the first write after a query of its times. With a `statx`
that asks only for the inode and the size it is 0.24 ms, and 0.22 ms without the position file.

The test file system made every write durable at the next successful sync. It now drops the writes of a failed sync, as
Linux does, and recovery writes the last commit again.

## Readiness

Catch-up does not prove that the advertised address works: peers may still use the previous one, and a restarted
controller admits itself by a local call. So the node asks its partition peers to probe it. Requiring all of them would
keep it unready while one is dead; it needs one answer, and no peer that answers may have failed.

## Listings

A listing scanned the tenant's records under the lock that the WAL's callbacks need: 14.6 ms for 470,000 records
(`BenchmarkListing`). The slices are now copied when records are dropped, so the locked part takes 0.2 µs.
