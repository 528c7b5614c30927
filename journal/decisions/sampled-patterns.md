# Patterns from a sample

`/patterns` answered success with an empty list, so Logs Drilldown had no patterns tab.

Detecting patterns during ingestion would put the work on the write path of every tenant, and need its own storage, retention and
erasure. Reading every line at query time costs a full scan and the transfer of pattern sets. Neither was built. The endpoint composes two
existing queries instead, and so inherits isolation, deletions and limits: exact counts by level, and up to 5,000 sampled lines.

An earlier prototype differed in three ways. Its first step counted lines before `start`. It divided every step by the slice's proportions,
which moved lines between steps even if all were sampled. It also built the points of all patterns before it kept 300.

The sample is the newest lines of each slice, not a random one. A pattern that is rare, or that ends early in a busy slice, is missed.
