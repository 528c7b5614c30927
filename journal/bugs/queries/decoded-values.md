# Parsers and templates changed the values that loggers had encoded

| Symptom | Cause | Fix |
| --- | --- | --- |
| `fromJson` rounded IDs, and refused `NaN` | `encoding/json` gives floats | The scanner of the `json` stage; a number keeps its text, and comparisons and `printf` know the type |
| `"\x1b"` and `"\\x1b"` gave one value; slog's quoted keys were lost | Only JSON escapes were decoded | The escapes of Go, Rust and Ruby, also in the search that precedes a parser on columns |
| A byte order mark broke JSON; CR ended up in a capture | Parsers read the stored bytes | `model.TrimFraming` |
| `ip()` depended on the notation | No unmapping; the line filter read the dotted end of any IPv6 address | Both filters parse and unmap |

`int64` and `float64` for `fromJson` were rejected: `gt .n 1.5` and `printf "%.2f"` would then work on only some lines.

**Tests.** `pipeline/value_test.go`, on entries and both block encodings, and `testdata/stages.yaml`.
