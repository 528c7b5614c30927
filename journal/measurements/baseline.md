# The baseline

The tag `baseline` is commit `330ee6c1429d838ddcea1454fde2b65ee92dce59`, the first complete version. Later versions are
measured against it; [docs/performance.md](../../docs/performance.md) has the current figures.

## Cost per line

`ringlog-bench --workload W --verify-each-stage=false` on an idle virtual machine with 32 AMD EPYC cores, alternating with
VictoriaLogs 1.52.2 on the same data. Figures are the median and the range of three runs. No answer was wrong.

| | `mixed` | `long` | `bulk` |
| --- | --- | --- | --- |
| Lines per CPU-second, baseline | 48,200 (46,800 to 52,700) | 22,800 (22,700 to 24,800) | 127,100 (112,300 to 131,000) |
| Lines per CPU-second, VictoriaLogs | 13,600 (13,500 to 13,700) | 8,800 (8,700 to 9,400) | 40,000 (39,300 to 42,500) |
| Ratio | 3.6 | 2.6 | 3.2 |
| Stored bytes per line, baseline / VictoriaLogs | 53.1 / 190.0 | 120.3 / 549.1 | 47.4 / 96.3 |
| Lines per second with 16 clients, baseline / VictoriaLogs | 386,000 / 359,000 | 302,000 / 220,000 | 1,998,000 / 1,035,000 |

## One hundredth of the production load

Commit `25a13df`, with `--workload test-scale --nodes 10 --objstore-latency 20ms --duration 10m`: 300 tenants, 3,000,000
streams, and 40,000 lines/s of 1,500 bytes. One run, with all processes on one 32-core machine that other work shared.

| Figure | Result | Target |
| --- | --- | --- |
| Acknowledged lines | 24,000,000 | All |
| Checker violations | 0 in 8,798 answers | 0 |
| Push p99 | 12.7 ms | 250 ms |
| Incident histogram p99 | 129 ms | |
| Incident line search p99 | 167 ms | |
| Peak RSS of a node | 661 MiB | 1 GiB |
| Level-0 copies of an entry | 1.000 | 1.02 |
