# The documented Collector configuration dropped batches of long lines

**Found by** an independent tester (a model), on clients.

**How it showed.** Of 200 lines, 180 with 500 KB, none arrived.

**Cause.** The Collector sent 100 records in each export, whatever their size. An export over 40 MiB gets 413, which OTLP clients
do not retry.

**Fix.** The configuration limits a batch to 8,000,000 bytes.

**Tests.** The configuration of `docs/clients.md` ran with Collector 0.165.0 on those lines. No automated test has a Collector.

**Cost.** None.
