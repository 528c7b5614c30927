# A summary exceeded the memory limit, or the limit of its reader

**Found by** an independent tester (a model), on storage.

**How it showed.** The final merge of a service with 1,000,000 streams took 1,676 MiB at a limit of 1,024 MiB. After the
compaction of 14,000 services with 20 KB of labels each, every count of that day got 500, "count 282199560 exceeds the limit".

**Cause.** The builder of a summary held the decoded key of every stream of a service, and the directory one key for each service.
Neither had a bound, and nothing parsed the result before the commit.

**Fix.** A large service is summarized in parts, which the format allowed already. An object whose directory exceeds the limit
gets no summary, and each summary is parsed before its upload. A reader measures a directory before it decodes it, and counts
from the heads if it is too large. That makes the objects of earlier releases countable again.

**Tests.** `TestServiceWithManyStreamsIsSummarizedInParts`, `TestSectionWithALargeDirectoryGetsNoSummary` and
`TestDirectoryAboveTheLimitOfItsReaderAnswersNothing`.

**Cost.** Counts over such objects read heads, and are slower.
