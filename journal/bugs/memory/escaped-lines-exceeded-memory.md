# Responses with lines of control characters exceeded the memory limit

**Found by** a developer (a model), in a heap profile of queries for long lines.

**How it showed.** With default limits, 40 slow clients queried one line of 1 MB of NUL bytes. A node of 256 MiB reached 357 MiB.

**Cause.** A response buffered each line whole, in its escaped form, which has up to six times the size. Only the line is reserved.

**Fix.** A long line or label is escaped and sent 64 KiB at a time. The same load now peaks at 151 MiB.

**Test.** `TestLongStringIsSentInChunks` in `internal/api`.

**Cost.** None.
