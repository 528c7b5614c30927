# Comparisons with the release `5dcd682` and VictoriaLogs

## `9e84515`

### Problem

Earlier figures were single runs on a saturated machine, and could not show whether ingestion had become more expensive.

### Method

Both servers were driven by the `ringlog-bench` of `9e84515`, with `--verify-each-stage=false --suite-duration 500ms`,
32 AMD EPYC cores and a new seed. For the old server, the driver was built without the argument
`--local-cluster`. That server also lacks `--compaction-interval`, so both ran with `--background-compaction=false`. The versions
alternated three times, with `mixed` and `varied-mixed` side by side. On `wide` they ran at the same time, three times. No answer was wrong.

### Results

| Median (range) | `5dcd682` | `9e84515` | Ratio |
| --- | --- | --- | --- |
| Lines per CPU-second, `varied-mixed` | 43,200 (39,300–44,100) | 35,200 (33,500–38,000) | 0.81 |
| Lines per CPU-second, `mixed` | 58,400 (53,200–59,600) | 42,300 (40,300–44,700) | 0.72 |
| Stored bytes per line, `varied-mixed` | 97.8 | 74.1 | 0.76 |
| Stored bytes per line, `mixed` | 53.6 | 51.7 | 0.96 |
| Stored bytes per line, `wide` | 92.2 | 72.2 (72.2–72.3) | 0.78 |
| Search CPU ms on `wide`, geometric mean, after the load | 1,364 (1,293–1,433) | 151 (146–163) | 0.11 |
| The same, compacted like the rows below | 1,134 (1,074–1,160) | 142 (137–147) | 0.13 |
| Trace ID in OTLP metadata | 2,014 (1,936–2,205) | 43 (41–50) | 0.02 |
| Numeric filter on a JSON field | 6,440 (6,400–6,900) | 178 (172–197) | 0.03 |
| `ringlog query` of all logfmt lines | 49,103 (45,672–50,551) | 12,826 (12,666–14,137) | 0.26 |
| Count by a `pattern` capture | 965 (869–991) | 1,023 (1,020–1,173) | 1.06 |
| `unwrap` of a `pattern` capture | 954 (921–964) | 1,212 (1,140–1,247) | 1.27 |
| Count by a `regexp` capture | 1,382 (1,350–1,418) | 1,825 (1,757–1,935) | 1.32 |
| `unpack` | 8,080 (7,840–8,730) | 10,830 (9,330–11,030) | 1.34 |

Ingestion regressed, and the ranges do not overlap. On `mixed`, the median load stage went from 37.9 to 45.2 CPU-seconds, the flush
from 0.8 to 2.1, and compaction from 12.7 to 23.6. On `varied-mixed` they went from 42.9 to 51.3, 0.8 to 3.0, and 25.7 to 29.9. These
runs were not profiled. The last four rows are the only compacted queries that became slower. After the load, the newest lines by a
JSON field also did, from 130 to 347 ms.

### What failed

VictoriaLogs was measured first, on other virtual machines, on the guess that its figures do not depend on when it runs. Their CPUs waited
for the host for 16 to 30% of the CPU time, against about 1% in the runs above. Its suite takes 4 to 5 minutes, and our timeout
stopped three of its eight runs. Measure a peer alternately, on the same machine.

Its ingestion was measured again at a wait of 1%, three times in one session, and the docs have those figures. The contended runs had
given 9,900, 4,600 and 21,400 lines per CPU-second on `varied-mixed`, `varied-long` and `varied-bulk`, which overstated Ringlog's
ratios as 2.5, 2.2 and 2.6. One run of Ringlog in that session gave 26,200, 10,300 and 70,300. The peer's suite was not repeated.

## `04c01b1`

### Method

`scripts/compare-systems` ran three rounds in 21 minutes on one virtual machine, the second with `OTHER_FIRST=1`. Its CPUs waited for the
host for at most 0.15% of the CPU time in the `peer` mode, and for 0.2, 2.9 and 0.7% in the other two. The closed loops against the release had the
machine to themselves. [docs/performance.md](../docs/performance.md) has the results. Bytes between zones and bytes read for an ID were
counted on another machine. For Ringlog, the sum from `ss` was within 1% of `ringlog_rpc_bytes_total`.

### Results

| Ratio | `9e84515` | `04c01b1` |
| --- | --- | --- |
| Lines per CPU-second over VictoriaLogs: `varied-mixed`, `varied-long`, `varied-bulk` | 1.7, 1.5, 1.9 | 2.6, 2.0, 2.8 |
| Stored bytes over VictoriaLogs | 0.32, 0.30, 0.51 | 0.32, 0.31, 0.51 |
| Lines per CPU-second over the release: `varied-mixed`, `mixed` | 0.81, 0.72 | 1.04, 0.94 |
| Search CPU time over VictoriaLogs, compacted: unparsed, parsed | 0.42, 1.2 | 0.11, 0.35 |

On `mixed`, the release was cheaper in all three pairs, by its load stage: 33.7 CPU-seconds against 36.4. On `small`, the load fell from 81 to
36 CPU-seconds, but the forced compaction rose from 64 to 86. These runs were not profiled.

Warm CPU milliseconds on `wide`, as median (range). The first three columns are compacted, and the others are after the load.

| | Ringlog | VictoriaLogs | Parsed | Ringlog | VictoriaLogs | Parsed |
| --- | --- | --- | --- | --- | --- | --- |
| Geometric mean | 42 (40–43) | 374 (356–396) | 118 (117–133) | 51 (48–52) | 372 (371–379) | 132 (124–139) |
| json: substring | 52 (50–59) | 2,723 (2,635–2,862) | 98 (95–100) | 78 (62–89) | 2,532 (2,304–2,620) | 92 (90–97) |
| json: regular expression | 287 (277–296) | 2,850 (2,700–2,920) | 116 (108–116) | 285 (274–325) | 2,617 (2,594–2,805) | 97 (89–106) |
| json: UUID in the text | 34 (26–36) | 18 (17–21) | 12 (10–15) | 34 (30–50) | 17 (17–21) | 9.5 (8.1–13.9) |
| json: UUID as a field | 31 (24–34) | 18 (16–20) | 8.0 (7.7–10.9) | 29 (28–48) | 18 (18–20) | 9.3 (8.8–13.9) |
| json: newest lines | 42 (31–43) | 840 (734–898) | 1,423 (1,060–1,483) | 40 (34–49) | 672 (578–764) | 1,053 (933–1,077) |
| json: newest lines by a field | 106 (78–129) | 3,375 (2,960–3,390) | 1,500 (1,427–1,803) | 106 (95–109) | 2,610 (2,490–2,790) | 1,453 (1,267–1,503) |
| json: numeric filter | 43 (35–50) | 8,990 (8,445–10,380) | 28 (26–30) | 50 (47–53) | 8,615 (8,060–9,010) | 32 (27–35) |
| json: two filters, one nested | 51 (45–59) | 8,820 (8,415–9,430) | 46 (43–51) | 58 (54–59) | 9,690 (9,605–9,875) | 50 (38–51) |
| json: count by a field | 46 (42–52) | 8,670 (8,290–9,340) | 111 (109–113) | 58 (57–60) | 9,270 (9,140–9,280) | 92 (81–96) |
| json: unwrap, sum | 43 (42–48) | 9,310 (8,575–9,580) | 52 (50–54) | 52 (52–55) | 9,000 (7,905–9,880) | 52 (38–57) |
| json: unwrap, mean by a field | 66 (59–71) | 9,590 (9,330–9,640) | 190 (176–233) | 74 (73–75) | 8,550 (7,670–9,520) | 254 (159–266) |
| json: unpack | 60 (51–63) | 10,250 (9,190–10,520) | 139 (126–148) | 67 (66–67) | 9,200 (9,080–10,520) | 156 (145–175) |
| json: count by pod | 6.3 (6.2–7.9) | 11 (10–11) | 13 (12–14) | 19 (18–20) | 6.1 (6.0–6.3) | 19 (16–23) |
| json: /labels | 3.6 (3.3–3.7) | 11 (10–12) | 10 (10–11) | 5.9 (5.1–6.0) | 7.0 (6.4–8.9) | 16 (14–16) |
| json: /label/pod/values | 5.5 (4.7–5.6) | 12 (9–13) | 12 (10–12) | 6.6 (5.7–6.6) | 9.0 (7.3–9.3) | 15 (14–16) |
| json: /series | 8.2 (7.0–8.9) | 12 (10–12) | 11 (11–11) | 8.8 (8.8–9.6) | 8.8 (7.7–9.2) | 16 (14–16) |
| logfmt: absent word | 8.5 (7.6–9.0) | 7.3 (6.3–8.5) | 7.4 (6.7–7.4) | 13 (12–14) | 6.5 (6.4–6.8) | 8.1 (8.1–8.4) |
| logfmt: substring in any case | 32 (27–34) | 1,043 (980–1,060) | 1,035 (888–1,103) | 36 (35–37) | 1,045 (1,007–1,212) | 1,100 (1,042–1,160) |
| logfmt: numeric filter | 27 (23–27) | 1,463 (1,457–1,633) | 1,490 (1,477–1,570) | 36 (34–37) | 1,710 (1,580–1,747) | 1,563 (1,550–1,787) |
| logfmt: count by a field | 31 (26–31) | 1,470 (1,385–1,557) | 1,453 (1,423–1,607) | 44 (42–44) | 1,765 (1,688–1,907) | 1,670 (1,617–2,017) |
| logfmt: unwrap, maximum by service | 30 (26–30) | 1,543 (1,313–1,567) | 1,463 (1,463–1,557) | 41 (41–42) | 1,745 (1,745–1,772) | 1,640 (1,630–1,953) |
| logfmt: 50,000 lines | 365 (280–377) | 1,540 (1,450–2,380) | 1,890 (1,650–2,550) | 343 (300–347) | 1,550 (1,450–2,530) | 2,400 (1,470–2,410) |
| logfmt: all lines, with the client | 6,898 (6,327–7,281) | 4,930 (4,550–5,320) | 4,300 (4,150–5,020) | 7,770 (7,219–7,896) | 5,090 (5,040–5,640) | 5,000 (4,500–5,090) |
| access: pattern, count by a field | 560 (557–601) | 650 (606–764) | 566 (537–680) | 569 (543–710) | 657 (644–664) | 653 (573–686) |
| access: pattern, unwrap | 564 (559–620) | 763 (700–900) | 726 (655–892) | 586 (567–748) | 821 (703–945) | 808 (721–846) |
| access: regexp, count by a field | 693 (671–705) | 1,088 (970–1,210) | 1,030 (963–1,157) | 693 (653–790) | 1,166 (947–1,216) | 988 (980–1,178) |
| access: negated substring | 25 (23–26) | 506 (463–534) | 456 (431–545) | 29 (26–36) | 483 (449–507) | 459 (433–491) |
| otlp: substring | 17 (15–19) | 172 (163–186) | 170 (164–198) | 25 (22–26) | 178 (167–190) | 168 (148–173) |
| otlp: trace ID in metadata | 11 (8–12) | 7.8 (7.0–8.6) | 7.6 (5.8–11.5) | 12 (8–12) | 9.0 (6.6–9.8) | 7.7 (5.5–8.7) |
| otlp: count by service | 4.3 (4.0–4.8) | 8.0 (6.4–9.1) | 6.5 (6.2–8.5) | 5.0 (4.0–5.8) | 12 (12–12) | 9.8 (7.3–11.8) |
| otlp: count by metadata | 19 (19–21) | 107 (93–115) | 95 (94–113) | 21 (18–22) | 137 (132–159) | 123 (116–137) |
| otlp: numeric filter on metadata | 14 (14–16) | 44 (40–47) | 41 (39–45) | 18 (15–18) | 56 (54–74) | 51 (47–53) |
| otlp: unwrap of metadata | 17 (17–17) | 46 (42–59) | 47 (44–57) | 19 (18–22) | 72 (71–79) | 61 (61–66) |

### What failed

- A rehearsal of one round on `24333aa` ran the release comparison beside the search suites, always with Ringlog first. It gave 0.93 and 0.75
  times the release, and 2.1, 1.8, 2.2 and, on `otlp`, 2.0 times VictoriaLogs. The commit and the concurrent load both changed afterwards, so their
  effects are not separated. The worst `varied-bulk` run above is 21% below the median.
- The two VictoriaLogs columns run the same query on the same data outside the JSON rows, and their medians differ by up to 55%. So ratios
  near a target, such as that of `ringlog query`, do not decide it.
- "After the load" waits for idle servers. Ringlog's flush and forced compaction then took only 0.2 CPU-seconds, so those columns do not show the
  cost of searching unmerged data.
