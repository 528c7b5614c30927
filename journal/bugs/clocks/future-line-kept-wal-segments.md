# A few lines with future timestamps kept the whole WAL

Found by an independent tester (a model), on overload.

**Symptom.** One tenant with a fast clock sent four short lines a second. Each node's WAL grew to 451 MB for 15 KB of unflushed
data, with a `--disk-limit` of 200 MB.

**Cause.** A record waits for its timestamps to pass, and keeps its whole segment. The request for an early flush depended on the
size of the records, not of the segments.

**Fix.** A node also requests an early flush when its segments, less two, fill three quarters of the limit or of the space that
the WAL may take.

**Test.** `TestSegmentsThatAFutureRecordKeepsCountTowardTheDiskLimit`.

**Cost.** Future lines can then be in the bucket before their time, so recent searches of that tenant need the bucket.
