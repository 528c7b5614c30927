# Rolling upgrades by one cluster version

## Problem

Every upgrade needed a stop of all nodes, because the RPC preface required one exact protocol and no write was gated. In an 18 s
stop, Fluent Bit with default retries dropped 2,800 lines.

## Decision

One integer in the ring gates all writes, and each binary supports a range of it. `admin finalize-upgrade` raises it.

| Question | Options | Choice |
| --- | --- | --- |
| An old node starts while an upgrade is pending | It exits, as the review proposed. Or it cancels the attempt by conditional PUT. | It cancels. With the exit, a command that died after its first step would block every rollback. |
| What identifies an attempt | The target version, or also the ring version that added it | Both. With the target alone, a paused command commits the attempt of a second one, although a start has canceled its own. The simulation scripts that. |
| A registration that the ring does not list | It always blocks, never blocks, or blocks while the process answers | The last. `remove-node` cannot remove an unlisted node, so one failed start would block forever. A silent one is fenced. |
| Fencing of open connections | A registry of connections that is swept, or a comparison for each frame | The comparison: one atomic load, and no window between the ring and the sweep. Clients compare too, since an old worker would ignore a new field. |
| A running node finds a later version | It stays unready, or exits | It exits. Its compactor needs no peer, and could rewrite a manifest without the new fields. |
| The test's second release | A build tag, or a compiler overlay | The overlay. It changes every enveloped document and every CBOR message, and leaves no test code in the product. |

A rebuild takes the version from the ring or its marker. If both are gone, the nodes report that of their data directories to the
controller. A directory's record counts only for its own cluster ID.

## Limits

No product feature is gated yet: everything so far is version 1. A paused old process can still send bucket requests between
its resumption and its next read of the ring; only the format versions of the objects stop those.
