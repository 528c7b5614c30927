# A move missed starting nodes with new IDs

A move marks the old bucket and then reads the registrations, and a node registers and then reads the mark. But the move read only the
registrations of the ring's nodes. Three nodes with new IDs that had not joined yet, as an autoscaler starts them, were invisible. With
their first ring write delayed, the move succeeded, and they then acknowledged 197 pushes in 40 s on the old bucket.

Any registration without a stop record now makes the move watch the lease, which gives the operator an error. That alone rests on time, so
there is also a fence: a controller reads the mark before a ring write that adds a partition, and the move advances the ring's version
after the mark. A bucket that has never had a ring has no version to advance, and relies on the lease.

Rejected without being built:

- Refusing every such registration. Those of crashed nodes are never deleted, so they would prevent every move.
- Polling the mark on each node. It costs requests forever, and still loses the pushes of one interval.
