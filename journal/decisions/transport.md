# Transport between nodes

## Problem

Every record crosses the network to at least two replicas, so the CPU cost of one message is part of the cost of a line.
A dead or paused peer must cost a caller nothing but its own timeout, and a node may have 1,000 peers.

Earlier measurements on this hardware put a 2 KB message at 58 µs over unary gRPC, 27 µs over a gRPC stream and 5.8 µs
over framed TCP with write coalescing. Those were not repeated. One framed protocol serves control and queries too, so
that TLS, health and cancellation exist once.

## Measurements

CPU time of both ends for a 2 KB request and a 16-byte reply on loopback, three alternating runs on a 32-core machine
under other load: `GOMAXPROCS=N go test ./internal/transport -run xxx -bench Send`.

| Variant | 1 thread, 1 in flight | 1 thread, 64 in flight | 4 threads, 1 in flight | 4 threads, 64 in flight |
| --- | --- | --- | --- | --- |
| Plain socket write and read, no protocol | 17–19 µs | | 18–19 µs | |
| **Writer goroutine (chosen)** | 22–24 µs | 2.0–2.8 µs | 87–112 µs | 5.2–6.0 µs |
| The sender writes directly when the queue is empty | 21–22 µs | 13–16 µs | 86–99 µs | 38–42 µs |
| Writer goroutine, without the timer per request | 18–24 µs | 1.7–2.4 µs | 91–105 µs | 4.0–4.9 µs |

- The wrong guess was that the handoff to the writer goroutine causes the 100 µs of an isolated message. Writing directly
  did not remove it, and made the loaded case about seven times worse, because nothing is coalesced. The cost appears only
  with more than one thread, so it is probably the wakeup of idle threads. The remedies lie outside the transport: fewer
  messages, and no more threads than a node needs.
- A shared timer wheel could save at most 0.3 to 1.2 µs a message, which is not worth its code.
- In one run with 64 in flight, TLS raised a 2 KB message from 4.1 to 6.9 µs, and a 16 KB message from 14 to 37 µs.
- An idle connection takes 35 KB of heap and stack for both ends together (`-bench Idle -benchtime 1000x`). Send queues
  borrow their buffers from a pool, and only connections of the write class have a 32 KiB read buffer.

## Failure detection

Constant heartbeats would cost an idle node one wakeup per connection per interval. A watchdog instead runs only while a
reply is due, and a ping separates a slow handler from an unreachable peer. It counts ticks, not elapsed time, so a
process that was itself paused does not blame its peers.

The first version stopped the watchdog when no request was pending. A request with a 10 ms timeout was gone before the
first tick, so a partitioned peer stayed healthy; `TestOneWayPartitionIsDetectedAndHealsByProbing` found this. An
abandoned request now keeps the watchdog running, and the peer was marked unhealthy after 1.2 s.

## One write for all TLS records

`crypto/tls` writes each record of 16 KiB by itself, so a message of 63 KB took four system calls. The connection now collects the ciphertext of up
to 224 KiB. In a closed loop of 120,000 lines of `varied-long` on three nodes, the load took 3.48, 2.82 and 2.80 CPU-seconds before, and 3.01, 2.79 and
2.58 after (alternating runs on a shared machine).

Only the requests of [batched pushes](push-batching.md) wait 2 ms for others. Letting every record wait had saved no CPU time on `varied-mixed`, and
cost 6 to 8% of the throughput.
