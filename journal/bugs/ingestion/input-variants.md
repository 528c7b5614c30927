# Ordinary variants of the agent inputs

Scripted requests to three nodes showed four faults.

| Input | Result | Fix |
| --- | --- | --- |
| A time with a zone name: `UTC`, Go's `+0000 UTC`, Java's `Z[UTC]` | Rejected in `@timestamp`. In `time` it got the arrival time, so a resend was another line | A name is ignored after an offset. Alone, only `UTC` and `GMT` count, since abbreviations are ambiguous |
| HEC `fields` with `service.name` and `service_name` | Success, but the first value was lost | `service.name` is the label in either order, and a different `service_name` is metadata |
| `POST /INDEX/_doc/` | 404 | A route |
| A successful gRPC call from curl | No `grpc-status`: net/http added `Content-Length`, after which curl read no trailers | The header is suppressed |

Not changed: a `time` of 1500000000 that is a duration, or a `date` that is business data, rejects its event with 400. Falling back to the arrival
time outside the retention would make an entry's identity depend on the time of its resend, and would store expired lines as new ones.
