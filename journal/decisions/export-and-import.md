# Export and import

An operator's trial found no way in from Loki, and `query -o json | push` stored the envelopes with new timestamps.

| Question | Options | Choice |
| --- | --- | --- |
| Paging without a cursor | Restart at the last timestamp and drop lines seen before: loses real repeats. Skip by count: Loki defines no order of ties | End each page before its last timestamp. For a timestamp that fills a page, raise the limit, then divide its streams by a label |
| Bytes that are not UTF-8 | Loki's JSON replaces them, so a round trip differed. Base64 members: a second form of lines and of metadata | A binary response (`entrylist`), and raw bytes in the file's strings |
| Verifying a live source | One count at the end fails whenever a late line arrives or the oldest expire | For each day, the written count must lie between the counts before and after |
| Identity of imported lines | A key on every push: lines that an agent also sent are stored twice. No key: equal pushes of 3,000 repeats at one timestamp collapse | A key only if a batch's time range overlaps the earlier ones |
| Resuming an import | A state file needs a writable directory and must identify the target | Batches depend only on the rows, so a repetition is safe; `--from-row` saves time |

A query shows metadata that has a stream label's name as `NAME_extracted`, and the level too. Imported as is, a stream with the label
`detected_level` would gain `detected_level_extracted_extracted`, so the import undoes the renaming.

Exports of version 2 have [identities that no batch affects](../bugs/clients/import-repeated-lines.md), and an import [reads its lines back](../bugs/clients/import-verified-missing-lines.md).

## Speed

The plan was to stream instead of paging. A profile of 985,000 logfmt lines of `wide` did not support it: decoding blocks was 11% of the
servers' CPU, and surveying heads for each page under 2%. Most of the rest copies, compresses and sorts each entry, which an ordered stream
would do too. So exports still page, which keeps retries, admission and memory limits as they are. Streaming was not built.

CPU seconds of `ringlog query --limit 0` on compacted data, in three runs each, with 3 nodes on 4 shared cores:

| Change | Servers | Client | Total |
| --- | --- | --- | --- |
| JSON pages | 7.7 to 8.8 | 3.8 to 4.2 | 11.6 to 12.9 |
| `entrylist`; no sort of a sorted page; one time format for each second | 6.9 to 7.2 | 1.3 to 1.4 | 8.2 to 8.6 |
| Replies compressed in 256 KiB blocks without a copy; accounting for each 16 KiB | 6.0 to 7.3 | 1.3 | 7.3 to 8.7 |
| The same, with `ringlog export` | 5.8 to 7.3 | 1.1 to 1.4 | 6.9 to 8.7 |
| VictoriaLogs, unsorted, with curl | 4.4 to 5.2 | 0.9 to 1.3 | 5.4 to 6.4 |

Adjacent runs give 1.43, 1.64 and 1.68 times VictoriaLogs' server alone, so the target of 1.5 is not reliably met. The second change is
within the noise of these runs; by itself, compressing 5.6 MB of lines takes 9.8 ms in place of 15.7 ms. An earlier review measured
VictoriaLogs at 1.6 s and JSON pages at 7.2 s, so the ratio may be higher on an idle machine. A large further gain needs workers that send
unordered blocks, without the coordinator's merge.
