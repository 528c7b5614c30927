# A longer retention stores a deletion for each expiry

Replaced by a [stored cutoff](retention-cutoff.md).

Two parts lost lines and were changed later: the [assumed expiry](../bugs/deletion/assumed-expiry-deleted-lines.md), and the
[deletion of stored lines before the cutoff](../bugs/deletion/cutoff-deleted-stored-lines.md).

**Problem.** A replica that missed an expiry could publish a second copy of its lines, which a longer retention then returned. The
[list of published records](published-records.md) closed some paths, and four tests showed others. Each fix by record ID misses a path, because
a copy need not have the ID of the original. The rule had to be about entries.

| Option | Outcome |
| --- | --- |
| A permanent cutoff | It hides every later import |
| No expiry while a replica may have a copy | One absent node would stop all retention |
| Each expiry writes its cutoff to the settings | No race, but every tenant pays a change of the settings for each expiry |
| The lengthening takes `now - old retention` as the cutoff | A mistaken shortening would be final even without a compaction |
| The fence after the lengthening reads the cutoffs | Until it ends, a distributor cannot tell which entries to exempt, and would have to refuse imports |
| Filter only unpublished data | The copy may be published between the expiry and the lengthening |
| The root records the cutoff; the lengthening holds expiries, reads the roots, and commits deletions with the retention | Chosen. Erasure's filter, digests and sweep apply them unchanged |

**The first design would have lost lines.** It spared imports by a later arrival alone. An import of the *same* push has the identity of the hidden
copy, so a round's probe drops it as a duplicate. The distributor therefore also changes the origin of each entry in the range. All copies of an
entry are again selected or spared together, as counts assume. That is why the cutoff must be exact when the longer retention is committed: a changed
origin beyond it would repeat the resends of visible lines.

**Clocks.** The distributor raises the entry's resend delay, not its arrival, so the order of ties and the checks of timestamps stay as they were.
The bound is the corrected time of the expiry's commit plus 5 s. A bound that is too low only permits the old bug, as the confirmed time did
when the bucket's clock was a minute behind. One that is too high gives imports a last
arrival in the future, which only a live tail reads.

**Each record is used once.** A second lengthening must not apply the first one's cutoff to the imports between them. Nor may it apply a cutoff that the
first one missed, as with a damaged manifest. So the record has a settings version, and each lengthening raises a minimum.

**What it costs.**

- A line before the cutoff that no compaction had reached, in an object that straddles it or in a WAL, used to return and is now deleted. It had
  passed the retention. The cutoff is at most the newest timestamp of a removed object, which keeps that set small.
- A stream retention accepts lines that it hides. If they were spared, a client that sent them again after the change would get each twice. So its
  deletion covers all arrivals until the change.
- A lengthening writes the settings once more, and each affected root once more, before it applies. A node that starts with a longer default waits for
  that; I have not measured it with many tenants.
- A tenant with such a deletion is swept in each compaction interval.

**Simulation.** `TestRandomFaultsWithALongerRetention` passed 700 seeds. In 172 a lengthening followed an expiry, and 210 expired entries were stored
again and stayed hidden. Every entry there has the arrival 0 or near it, so only the exemption keeps an import visible.

## A manifest without a record

**Problem.** An empty list meant both "nothing expired" and "unknown". With a root that was corrupt, missing, rebuilt or of an earlier format, a late
copy returned. A missing root was not even listed. A repair of the settings read no record, and dropped the stored deletions of intact pages.

| Option | Outcome |
| --- | --- |
| Refuse the longer retention | A rebuild does not bring the record back, and the refusal blocks the change that prevents loss |
| Assume `now - old retention` | Every upgraded tenant's first mistaken shortening would be final. So would the days for which a cluster was down |
| Record *when* the record was lost, and assume what the retention permitted then | Chosen. For a damaged root, that is the last modification of it or its marker. A later `tenant set` stores the previous retention, so it stays reversible; a later `apply-retention` does not |

A rebuild keeps the record of an intact root. The assumption deletes lines, so it needs the confirmed time (I10). A starting node has none, so it commits
only the hold, and is unready until it has recorded its file. Without that, a cluster upgraded from `0d9a875` was ready with the old retention for under a second.
A tenant without root and marker shows only in `tenants/`, whose listing skips to the next tenant after each page.

A repair adds the recorded expiries with their own arrival bound. Raising it, as a lengthening does for streams, would hide the imports that were exempt
from a lost page's deletion. A repair assumes nothing: a remaining page may be older, with a retention that no longer applied.

**Undecidable.** If the record and the old retention are both lost, or the bucket has nothing of the tenant, a late copy equals an import.

**Simulation.** The check that no expired entry returns now includes damaged manifests. It first failed 2 of 200 seeds, because it counted every entry of a
damaged manifest as expired.
