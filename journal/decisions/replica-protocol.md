# Replica protocol: where it departs from the first design

The first design fixed the invariants and sketched mechanisms. Writing the state machine showed that several
mechanisms could be smaller. None of these was chosen for speed, so there are no timings here.

## Generations instead of sets of incarnations

**Problem.** T1 needs a reply to show that another reply's sender has restarted since. Random incarnations have no
order: a delayed message of an old incarnation that a peer has never seen looks like a newer one, and would make the
peer treat the live process as superseded.

**Choice.** A node already needs the bucket at start (the conditional PUT probe, and T5). It increments a *generation*
in its registration there. "Seen" is then three integers merged by maximum. It also fences a second process that runs
under the same node ID on another disk. Random incarnations remain only as the writer part of IDs and object keys.

## No durable ring, no durable required manifest versions

A node reads the ring from the bucket before it serves, so a local copy would never be newer. It is not stored.

T3 was to be closed by durable, per-tenant required manifest versions that catch-up copies. That state grows with
tenants. Instead each reply carries a *mark* (generation, number of publications), and a querier may use a cached
manifest only if it saw that mark before it read the manifest. A restart changes the mark, so nothing has to be
durable. The cost is one conditional GET per cached tenant after each publication or restart.

## No chunks on the heap

Records are read back from the WAL files through the page cache. "In memory" and "over the budget, on disk" are one
code path, and the heap holds about 200 bytes per record. That index is the only part that grows with the backlog; it
has a budget, and beyond it pushes get 503.

## Notices as files

Notices live 30 minutes and records one, so notices in the WAL would pin segments and need relocation. There is one
notice per flush, so one small synced file each is cheap.

## Who flushes

First idea: the first-ranked replica at 60 s, the others after longer timeouts, and disjoint ID ranges for a large
backlog. After an outage of the bucket every timeout has expired, so all three would upload everything.

Choice: a record belongs to the first-ranked replica that holds it, is connected, and is not failing, as the summaries
say. There are no takeover timers. During an outage all three are failing and all retry, so a retry is a 64 KiB probe,
which bounds the duplicates when the bucket returns. Each node is first-ranked for one partition, so a backlog already
drains in parallel without splitting ID ranges.

## Proving that a disk is the same

Inode and birth time miss a restore *into* the existing directory. Two more checks close most of that: the disk holds
the token of the node's last registration, and it remembers the WAL position at each start. The position has to be
the one *at the start*: a first version compared the current position, which a rolled-back node advances past the
peer's figure just by taking writes, or by restarting twice.

## Losing two disks

A notice on two replicas is lost with two disks, although its object is safe in the bucket. When a replica with an
incomplete disk meets another, it lists the partition's unpublished objects and rebuilds their notices from the footers.
