# Level detection reads the whole record, and identity does not follow it

**Problem.** The first level field or word decided, so the result depended on the order of fields and of their names. An OTLP attribute
overrode the severity, a container's line counted only if `log` came first, and `uvicorn.error` was an error. Windows events and Fluent
Bit's syslog records had no level.

**Decision.** One table ranks the level fields, for labels, metadata and lines. A field whose meaning depends on the source, such as
`"level":4`, applies only beside a marker field of that format. A message inside an agent's record is decoded and detected again.

| Option | JSON of 300 B, level second | Outcome |
| --- | --- | --- |
| Stop at the first field (before) | 66 ns | Depends on the order |
| Stop at `level`, and rank it highest | Not built | Wrong for ECS, Serilog, hclog and Python, where `level` is the program's data |
| Read all fields | 333 ns | Correct; grows with the number of fields |
| Also stop at `level` if a vector search finds no name that outranks it | Below | Chosen |

Three alternating runs on a busy machine, in ns per line. The generated messages are dense in false candidates for that search.

| Benchmark | Before | After |
| --- | --- | --- |
| Detection, JSON, level second, 300 B; 1,500 B | 107-117; 118-130 | 405-452; 1,348-1,436 |
| Detection, JSON, level last, 300 B; 1,500 B | 533-554; 1,782-1,953 | 500-574; 1,043-1,084 |
| Detection, no level, 300 B; 1,500 B | 507-589; 3,595-3,732 | 406-458; 1,630-2,230 |
| Whole protobuf push, 6 streams of 100 lines | 604-680 | 803-953 |
| Whole OTLP push | 967-1,057 | 1,111-1,238 |

One search for all five fragments would recover a part of that. Of 16,000 Loghub lines, 10 changed: a host `*.info` is no longer `info`.

**Identity.** A client's `detected_level` enters the origin only if it differs from the detected one, and the content hash covers that
origin. Better detection would thus have stored such pushes twice across the upgrade. Treating the two origins as equal in the merge
fails for content hashes. So the old rules stay, frozen, in `origin_level.go`, and run only for entries with that metadata. The released
code wrote the golden digest of 80,000 origins.

**A wrong guess** was that equal identities suffice. Two copies can now have different levels, and a metric query subtracted an arbitrary
one: a count filtered by the stored level fell to 0 after the resend. It now keeps the earliest copy, as a merge does. A log query filters
before it merges, so until compaction a filter on either level returned the line, and paging through it could get 409.

The push cannot fix that. A node that accepts a push cannot tell a resend from a late first attempt, since the bytes are equal. Giving the old level
to every entry with a timestamp before the upgrade would make wrong levels permanent in each backfill. Keeping the later copy only moves the
change to the other filter. So the query finds the first copy, and the question is when it must look.

| Look if | Outcome |
| --- | --- |
| A source is from the earlier release | Wrong: a merge by this release keeps the old levels, in an object that looks new |
| The timestamp precedes the upgrade | Needs a stored time that outlasts a rebuilt ring and a restore |
| The frozen rules give a returned line another level, and an unchecked source has its timestamp | Chosen. It needs no state |

A log query with a filter on the level then looks up the earliest copies of those lines, and searches again without the ones that differ. The
check took 2.3 to 4.6 µs for each returned line on a busy machine, and selected none of 85,000 lines of `varied-mixed`, `test-scale` and `wide`. A
tenant whose lines the old rules misjudged, such as Windows events, pays one more round trip for each such search of uncompacted data.

The stricter test also found three faults of counts. A filter with a parser deselected the first copy before its fingerprint was listed. The
base won although it had the later copy, so its level is now the one that is subtracted. And whole attempts counted as equal despite their levels.

A live tail follows arrivals, so one that is open during the resend shows the line once, with the resend's level.
"Once" was wrong with a filter on the new level. After the history had evicted the line, and a merge had given it the first level, the filtered
lookup found no earlier copy, and a second resend in another batch was sent again. That lookup now omits the filter, and the line is reported as dropped.
No line is lost: a filter on the first level selects the first copy, which the tail reads unless it precedes the tail.

The resend's record does not show the first level; only the store does. Finding it would take the check above for each line of each tail, and a
search, possibly of the bucket, for each page with a line that the old rules misjudge. That would last forever, and make those tails wait
for a slow bucket, to replace a better level by a worse one. It was not built at first.

It is now, since a tail and a query must agree. The tail looks up the first copies of the new lines that the check selects, by timestamp and identity,
and takes their level; a filter on the level is evaluated on the first copy. Lines of the last 20 minutes need no bucket. If the lookup fails, they are
reported as dropped. A tail that filters by the first level [gets the resend too](../bugs/tail/level-filter-omits-a-resend.md).

## Colons

`app:error INFO started` was an error. A colon joins names, but also columns (`ERROR:root:text`) and locations (`a.c:10:error`). An uppercase
word beside a colon stays a level. Another word after a colon is a level only in a known form, and not if an uppercase level follows at
once. Before a colon and a value it yields to a later marked word, since `debug:true` has the form of `error:timeout`. `trace:ID` is never a level.

## One pass for the overriding fields

After a `level` field, five substring searches of the rest of the line took most of the time. One AVX2 pass now rules out all five, and the exact
searches run only if it finds a candidate. A JSON line of 1,500 bytes took 1,072, 919 and 1,124 ns before, and 269, 288 and 566 ns after; one of 300
bytes 338, 275 and 346 ns before, and 147, 141 and 277 ns after (alternating, on a shared machine). Stopping at the first field had taken about 120 ns.
The gain for a whole push of short lines was within the noise.
