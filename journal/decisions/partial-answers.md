# Quick refusals and partial answers

With two replicas of a partition dead, every search of its tenants took 5 s to get a 503, for any time range, until a replica
returned. Those searches also filled their tenant's admission window, so many got a 429 that named the wrong cause.

## Ending the read early

A read started rounds for 5 s, to outlast a restart. Ending it at the first round with two failures is wrong: the transport fails
requests at once for up to 0.8 s after a failed connection attempt, so a node that is back would still count as dead. The read now
reconnects, and ends when a second round finds the same two replicas in the same state:

- **Refused connections** take two rounds of under a millisecond, 50 ms apart.
- **Silence** takes two rounds of 400 ms, once the transport has found both unhealthy. Searches in the first second of an outage
  still wait for about 4 s.
- A replica that refused and then accepts is starting, and one that answers is catching up. Both get the whole 5 s.

In `--scenario two-replicas --scale 0.5`, shortened to 40 s, on a shared machine, the p99 of the 503s fell from 5,150 ms to 180 ms (one run
each). The 273 partial answers had no wrong or repeated line.

The cost: while one replica is down, a quick restart of a second one now fails searches instead of delaying them.

## Partial answers

`allow_partial=true` continues with the ready replica of such a partition, if there is one, and always reads the manifest. The option
is in the request's context, so every read endpoint has it, and tails and rules cannot. It covers only a missing read quorum: a failed
task or an unreachable bucket is still an error.

The warning has no time range. Clients choose timestamps, and only the dead replicas know which ones they took. It is in Loki's member
`warnings`, and in a header for the responses that have no such envelope. The web page keeps the choice out of its URL, so that a
shared link never gives a partial answer unasked.
