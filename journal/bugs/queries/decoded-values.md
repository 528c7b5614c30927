# Parsers and templates changed the values that loggers had encoded

| Symptom | Cause | Fix |
| --- | --- | --- |
| `fromJson` rounded IDs, and refused `NaN` | `encoding/json` gives floats | The scanner of the `json` stage; a number keeps its text, and comparisons and `printf` know the type |
| `"\x1b"` and `"\\x1b"` gave one value; slog's quoted keys were lost | Only JSON escapes were decoded | The escapes of Go, Rust and Ruby, also in the search that precedes a parser on columns |
| `"CORP\admin"` got a bell character, and `"a:\nbc\x1b"` kept its escape | Only the first bytes decided whether a string was an unescaped path | `jsonescape.IsEscaped` asks for one escape that cannot be a separator |
| `fromJson` printed `-0.0` and `0.00` as `0` | Zero had to be an empty string to be false | An empty slice that has the text in its capacity |
| A byte order mark broke JSON; CR ended up in a capture | Parsers read the stored bytes | `model.TrimFraming` |
| `ip()` depended on the notation | No unmapping; the line filter read the dotted end of any IPv6 address | Both filters parse and unmap |

`int64` and `float64` for `fromJson` were rejected: `gt .n 1.5` and `printf "%.2f"` would then work on only some lines.

Keeping every `\a` that precedes a letter was rejected, since it misreads strings whose other escapes show that Go quoted them.

**Tests.** `pipeline/value_test.go`, on entries and both block encodings, and `testdata/stages.yaml`.
