# A retention cutoff that never decreases

This replaces the designs of [expiry deletions](expiry-deletions.md), the [pending fence](pending-fence.md) and the
[deletion of obsolete objects](expired-lines-stay-expired.md). Commit 948d2d70.

**Problem.** A longer retention inferred afterwards what had expired: it held all expiries, read the manifests, flushed the cluster, searched the stored
entries, and fenced and collected each tenant. Two tests still showed a copy of an expired line returning, and a lost manifest returned all of them.

**Decision.** An expiry stores the fact first. Its precondition sets the tenant's `expiring` flag and raises one `expiry_time` for all tenants. The
commit that changes a retention copies the resulting cutoffs to floors. Both are conditional PUTs of the settings' root, so they are ordered.

| Option (the costs are calculated) | Outcome |
| --- | --- |
| The change takes `now − old retention` | A compactor with a later clock reading and the old settings passes that floor |
| A cutoff for each tenant, written by each expiry | Exact, but up to 17 changes a second with 30,000 tenants, each of which every node reads |
| One periodic `expiry_time`, and no floor for an empty tenant (the review's proposal) | Emptiness is again inferred, and races with a backdated push. A tenant with one day of lines could not lengthen and import |
| One `expiry_time`, raised on demand, and a flag for each tenant | Chosen. One change for each tenant and retention, grouped by the `Committer`, and about two for each compaction interval. A cluster in which nothing expires writes nothing |

**Floors hide and reject, but remove nothing.** A wrong floor therefore loses no line, and `reset-cutoff` shows what is still stored. It is a command of its
own, because scripts pass `--confirm` with every change.

**What users lose.** A floor also hides stored lines below it, as in an object that straddles the cutoff, which a longer retention used to show. An
import below it needs `reset-cutoff`. A background expiry is up to half a compaction interval later.

**The cancel period** suspends all expiries of the tenant, which needs one stored time instead of the earlier policy. `admin compact` ends it, since users of
7bdf6f3e shorten a retention and compact to free space.

## Wrong guesses

- **501 for every longer retention before cluster version 3.** Three reproduction scripts shorten a retention by mistake in an unfinalized cluster, and
  could not undo it. A confirmed change now applies there without a floor. A new tenant without data needs no confirmation.
- **The second read of the retention only guarded against a longer one.** It also refused any merge that lost entries while no retention applied.
  Without it, `TestTableUnderRandomFaults` lost an entry in seeds 6 and 11: its own slice writer makes objects that span midnight, and a merge keeps one day.
  The product's writer splits by day. With a retention, the old check would have passed such a loss as an expiry, so a commit now needs an input below the cutoff.
- **Rounding the time to a minute.** Each version of the settings revalidates every cached manifest, so passes round to half the compaction interval.
- **1,800 lines less.** The source has about 490 lines less. The exemption of pushes stays, since stored deletions of earlier releases and resumed tenants
  define identities by it. So do the manifests' records of expiries, which the usage reads and from which an upgrade or a repair derives floors.

## Tests

`TestNoRemovedEntryReturnsWhereverWritersPause` runs two operators, two compactors and a sweeper on real settings, pauses each before and after every
bucket request, and finalizes the upgrade at a random step. In 54 of 60 seeds only a floor hid a removed entry, and none failed.

Of 45 reproduction scripts on retention and deletion, 39 pass:

| Script | Why it fails |
| --- | --- |
| `operator/O2` | A restored cluster of version 2 starts with a longer file, which waits for `finalize-upgrade`. All 15 lines stay stored |
| `promises/Ra` | It expects a background expiry within the cancel period |
| `review/V2`, `deletion/D5` | A push gets 400. V2 imports below a floor; D5 was outdated at 7bdf6f3e |
| `storage/S7`, `S11` | They confirm without `X-Ringlog-Settings-Version`, and get 428 before they test anything |

## No new internal ID for a re-created tenant

The review proposed it, so that late writes reach the deleted ID. It was not built; this is an estimate from reading.

- The previous-owner checks are 91 lines that name them, in 23 files, and perhaps 300 with their bodies. Most would stay. A tenant that an earlier release
  has resumed keeps its ID, and with it the deletion by arrival, the exemption and `rules_version`. OIDC still needs the start of the ownership. A request that
  waits across a resumption needs its ID fixed at its arrival, which is the same check. A restore still compares the owners.
- The tenant is a plain string in 54 packages, and in 111 messages, logs and metric labels. Limits, baselines, shards, tokens, usage rows, exports and backups
  need the public name, and storage the internal one. Each missed translation is a wrong limit or bill that only a re-created tenant shows.

It becomes worthwhile with a distinct type for the internal ID, and after the ruler's outbox has removed the 29 of those lines that are in the ruler.
