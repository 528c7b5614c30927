# The race detector crashed in tests with a fake clock

**Found by** a developer (a model), who repeated all tests on a busy machine.

**How it showed.** One of about 15 runs with `-race` ended in `ThreadSanitizer: CHECK failed`, in `internal/query/admission`.

**Cause.** A fault of Go 1.26 (golang/go#78156): all timers of a `synctest` bubble share one context of the race detector, and
several threads can run them at once.

**Fix.** `.ci/run` gives the packages that use `synctest` one thread under `-race`. The detector compares the order of events, so
it needs no parallelism.

**Tests.** A program with 50 tickers in a bubble crashed in 12 of 12 runs on 32 threads, and in 0 of 12 on one.
