# Which retention deletes

## Problem

Each node applied its own file. With `retention: 365d` and one of three nodes started without the file, 7 of 20 tenants
lost 70 of 100 lines. A file that was empty for 3 s did the same, and so did a deleted `settings/root.json`. Separately, a
change wrote a mutable page and then the root; an interruption between them left running and restarted nodes with
different retentions, and a token listed as revoked by a node that accepted it.

## Options

The costs are calculated for 30,000 tenants and 1,000 nodes. Only the chosen options were built.

| Where the retention lives | Cost or fault |
| --- | --- |
| In each tenant's manifest | 30,000 PUTs for a changed default. Pushes and unpublished tenants have no manifest to read |
| The maximum over the running nodes | A node that is down takes its value with it |
| In the 64 hashed pages | 64,000 PUTs if all nodes start at once, since each uploads before it loses the race for the root |
| **In one further page** | 1,000 PUTs of about 750 KB, once. Later starts write nothing |

Files only lengthen, which commutes, so the losers of the race find nothing left to write. In a test on a store that allows
one write a second to a key, 1,000 concurrent starts commit one version in under 5 s of simulated time.

| A bucket from before the record | Fault |
| --- | --- |
| The first node's file decides | The original loss, if that node lacks the file |
| Nothing expires until a command | Every upgraded cluster silently stops deleting |
| **Nothing expires until all nodes of the ring have recorded theirs** | Expired lines are visible for that time |

A file may set a shorter retention for a new tenant. A missing manifest does not prove that a tenant is new, since its
lines may be unpublished for 30 minutes, so one node runs a label search for each such tenant and records the result.

Replaced pages are deleted at once, not after a delay. That needs no clock, and a root restored from an older version
finds its pages missing instead of reviving revoked tokens. A reader that loses the race reads the root again.

## Authentication mode

Adopting the bucket's mode would let a node without `--auth` trust the header on a public address. Letting a stricter node
tighten the record would let one forgotten flag refuse all agents. So the stricter of the flag and the record applies on
each node, and only a command changes the record.
