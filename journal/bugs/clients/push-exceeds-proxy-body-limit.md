# ringlog push exceeded the default body limit of nginx

**Found by** an independent tester (a model), on clients and connectors.

**Symptom.** Behind nginx with its default limit of 1 MiB, `ringlog push` of base64 lines exited with 413.

**Cause.** A batch ended with the line that took it over 1 MiB, and such lines do not compress.

**Fix.** A batch ends before the line that would take it over 960 KiB.

**Test.** `TestPushLinesKeepsIncompressibleBodiesWithinOneMebibyte`.

**Cost.** About 7% more requests. A single line over the proxy's limit still gets 413.
