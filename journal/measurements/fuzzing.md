# Fuzzing the parsers

**Problem.** Pushes and queries come from tenants, and blocks, the WAL and RPC frames can be damaged. The parsers are our
own code, and `go test` runs only the seeds of their fuzz targets.

**Method.** `scripts/fuzz 10m`: all targets side by side, one worker each, under `nice` on a 32-core machine with a load
average of 60 to 90. Each row is a full 10 minutes without a finding.

| Package | Target | Executions | Commit |
| --- | --- | --- | --- |
| `push` | `FuzzDecode` | 1,770,438 | `9ccf81d` |
| | `FuzzDecompress` | 464,112 | `9ccf81d` |
| | `FuzzLabelString` | 1,263,494 | `9ccf81d` |
| | `FuzzDetectLineLevel` | 2,130,834 | `9ccf81d` |
| | `FuzzJSONString` | 2,462,150 | `a27cff6` |
| `logql` | `FuzzQuery` | 988,740 | `9ccf81d` |
| `logql/pipeline` | `FuzzJSONScanner` | 4,499,901 | `9ccf81d` |
| `textsearch` | `FuzzRegexp` | 2,834,717 | `9ccf81d` |
| `block` | `FuzzBlock` | 1,855,702 | `9ccf81d` |
| | `FuzzRecord` | 4,355,497 | `9ccf81d` |
| | `FuzzIndex` | 5,015,297 | `9ccf81d` |
| | `FuzzFooter` | 4,964,252 | `9ccf81d` |
| `block/split` | `FuzzRoundTrip` | 2,143,303 | `9ccf81d` |
| | `FuzzDecode` | 4,580,365 | `9ccf81d` |
| | `FuzzFilter` | 889,789 | `9ccf81d` |
| `transport` | `FuzzFrameReader` | 1,981,541 | `9ccf81d` |
| `wal` | `FuzzOpen` | 5,793,789 | `c70d239` |
| | `FuzzIndex` | 4,669,737 | `c70d239` |

## Findings

**A WAL index was trusted if its checksum was valid** (`FuzzOpen`, after 242 s). A frame header is a version byte, 22
bytes and their checksum, so it is also a valid index file. The fuzzer copied one, and `Open` listed an entry beyond the
end of the segment. The realistic form is a truncated sealed segment: the disk counted as intact, and listed records
that it could not read. `Open` now checks that the index is well formed and fits in the file, with one more read for each
segment, and otherwise treats the segment as corrupt. The first version of the fix appended the scanned entries to the
rejected index; the regression test caught that.

The wrong guess was that `FuzzOpen` covered the index. It passes the file without adding a checksum, so only this accident
reached the index decoder. `FuzzIndex` adds the checksum.

**A defect of the target** (`FuzzOpen`, after 314 s of the second run). The bytes `ff 00 00 00 ff` are a file of version
255 with a valid checksum. `Open` refuses an unknown version, as documented, but the target expected no error. It now
requires that refusal.

**No finding.** The first run of `FuzzJSONString` ended at 600.1 s with `context deadline exceeded`, which is the end of
`-fuzztime`, and saved no input. The table has its second run.
