# Duration of CI

## Problem

On two cores, `.ci/run` took 843 s from empty caches and 442 s with build caches, against a limit of 900 s. No check or
test was to be dropped.

## Measurements

One run each, on two cores of a machine under other load, so small differences are noise.

| Step | Before | After |
| --- | --- | --- |
| Tools | 225 s, of which VictoriaLogs compiles for 21 s and the linter for most of the rest | 54 s |
| `go build` | 99 s | 78 s (unchanged command) |
| golangci-lint, both modules | 97 s | 111 s |
| `go test ./...` | 213 s | 181 s |
| Whole run from empty caches | 843 s | 529 s |
| Whole run with build caches and no cached test results | 442 s | 304 s |

The steps under "Before" come from separate runs.

| Option | Result |
| --- | --- |
| **golangci-lint from conda-forge (chosen)** | Saves its compilation. The newest build there is 2.12.2 instead of 2.15.0, and enables the same linters. |
| **Start `./test` first (chosen)** | It takes 140 to 150 s and mostly waits. Go started it last; now it overlaps the unit tests. |
| **`go test -vet=off` (chosen)** | golangci-lint has already run govet on the same files. Not timed apart. |
| `GOGC=400` for the compiler | The build took 95 s, and 89 s with `-dwarf=false` too. Too little for flags that differ from a user's build. |
| A packaged VictoriaLogs | Neither Debian nor conda-forge has one. |
| A higher `-parallel` | Not tried: more clusters on two cores would make tests with timeouts fail at random. |
