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

The import's count covers the labels that all rows share. Other lines of the tenant can hide a shortfall, and the summary then says "as a minimum".
