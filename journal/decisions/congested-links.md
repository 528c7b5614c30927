# Peer health and bucket traffic on congested links

## The problem

In the burst of the production load (7bdf6f3e), "no reply for 1s" was logged 299,000 times with one dead node, and each canceled merges and
lifted the budget of hedges. A ping waited behind the data of its connection. Flushes and merges also filled the links' queues.

`congested-cluster` reproduces this with six nodes on links of 70 Mbit/s, 50 ms of queue, one node paused for 60% of the time, and a burst to
16,500 lines/s. It passes if goodput stays above 90% of its peak and other tenants' p99 under 1 s. All runs below used four cores of a
machine on which others compiled and tested, and vary by more than most of the effects.

## Health (04e74292)

A frame on any connection shows that a peer is alive, and a silent connection also pings on the control connection. A running call ends only
with its connection: after 4 s of silence of the peer, or 10 s of one connection. The excess of bursts has its own connections (36fe76e2).

Unreachable peers in a run fell from 991 to 0, and no later run had one, a canceled call or a ring change. On 33 machines with a burst and a kill,
three live peers were reported. The seven ring versions of that run were the replacement of the killed node after the dead timeout, and its return.
A rule that freezes the ring while many partitions lag was therefore not built.

A call that began just before a pause now fails after 4 s instead of 1 s. Queries hedge long before either.

## Pacing (cd0074d7)

Four probes in each 100 ms go to the node's neighbors while the bucket transfers. If the least of their delays exceeds 10 ms, the link has a queue:
a slow neighbor or a pause delays only some. The rate then falls to 70%, and otherwise rises ever faster, a thousandfold in 3 s.

**It showed no gain, and is off** (`--experimental-bucket-pacing`). Other tenants' p99 in seconds:

| Load | With pacing | Without |
| --- | --- | --- |
| The burst, while the lower bounds were still changing | 1.03, 1.14, 0.90 | 1.39, 0.88 |
| 13,000 lines/s, no burst and no slow node, alternating | 0.44, 0.50 | 0.38, 0.45 |
| The same, with `TCP_NOTSENT_LOWAT` of 128 KiB, and a rate that stays low between transfers | 0.50, 0.52 | |

A fixed 2.6 MB/s had halved that p99 in a prototype. The probable causes of the difference, none of them confirmed: the lower bounds reach 3.5 MB/s, the
rate probes upward until the queue is full, and a download's receive window is not limited.

- **A lower bound of 1.5 times the mean throughput does not prevent starvation.** A task that reads, computes and writes in turn uses each direction for
  under two thirds of the time at any rate, so the bound decays with it. Half of the rate at which records arrive is a bound without that feedback.
- **Exempting reads of up to 32 KiB** let publishing read 20 MB/s through a limit of 2 MB/s. All range reads now wait.
- A round trip does not tell the direction, so uploads also slow down when only the inbound link is full.

## What did not help

| Attempt | Other tenants' p99, s | Lowest goodput over its peak |
| --- | --- | --- |
| The burst window yields while the node's own link has a queue | 1.44; 0.83 without the slow node | 88%; 81%, and 5 to 10% less in the mean |
| Beside it, without that | 0.90 | 96% |
| A fixed send buffer of 24 KB on excess connections; beside it without | 0.63; 0.88 | 96%; 97% |
| A send buffer that follows the kernel's round trip | 0.88; 0.97 | 90%; 84% |
| Alternating with it, without that | 0.81; 0.86 | 97%; 95% |

The fixed buffer had one good run, but would limit a connection to about 12 MB/s at a round trip of 2 ms, and is less than one packet at an MTU of 60,000.

## What remains

**The reproduction does not pass.** Five runs of d1405bcb, with pacing, gave a p99 of 5.33, 1.72, 1.36, 1.39 and 1.36 s, and a lowest goodput of 55, 82, 93, 94
and 97%. Other work took all four cores during the first. Other tenants had one refusal or failure in all five together.
Two runs of 597ec890, without pacing, gave 1.98 s with 8 of those and 1.18 s with none, at 97 and 94%. The two runs in the last row above had passed, on an
earlier commit; the cause of the difference was not found. The worst windows lose 2% of their packets and have few refusals, probably because the burst window does not see slow uploads.

Transport takes about 12% of a node's CPU time in the burst on 33 machines: 6% for system calls and 3% for AES. It was not tuned further.
