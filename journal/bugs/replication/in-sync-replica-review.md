# Three faults that an independent test of in-sync replicas found

**A restart beside a full disk stopped all pushes.** A restarted replica requires each peer until that peer has saved its generation.
A full disk never does, and never votes either. The controller replaced a partition only if the required replica did not answer its
polls, so three real nodes refused every push for 73 s, until the disk was freed. A cut link did the same to the writers on one side.
The controller now also replaces a partition whose requirement has lasted 5 s although the other two replicas are connected.

Two attempts fell short. The controller had gone back to probes of two nodes before the restarted replica was ready, so any requirement
now forces full rounds. A timer that began with the replica's readiness, 20 s after its start, took the failover to 30.6 s, so it
now runs during the catch-up.

**A replica that was declared lost answered alone.** Its peers release it as soon as they have that ring. A reader with the previous
ring had it confirmed by three other partitions of a large shard, which proves only that no newer placement takes writes. The model
had one partition and no lost replicas. A listing that relies on one replica now always confirms its ring in the bucket, which it
needs anyway.

**A record that a rollback had hidden (T6) stayed hidden after its holder returned.** The rolled-back replica requires the absent
holder, so the partition is now replaced within seconds. The holder later published the record as a retired replica, but no watermark
sent queries to the manifest until some later line was published. The test of T6 had been changed to run without a controller, which
hid that; it now runs both ways. Retiring a partition without one of its replicas raises the ring's watermark to the time of day.
A cached manifest [could still hide it](publication-of-a-retired-replica.md) for a minute.
