// Package transport is the RPC layer between nodes: framed, multiplexed TCP with write coalescing and optional mutual
// TLS. docs/formats/rpc.md describes the wire format.
//
// A failed call may or may not have run its handler. The transport never retries. A handler's error reaches the caller
// as a *status.Error with the same code, retry delay and text; its wrapped errors are not preserved.
//
// # Failure detection and limits
//
//   - 0.2 s of silence while a reply is due: The client sends a ping, and from 0.4 s on also on the control connection.
//   - 1 s of silence on all connections, or a failed one: The node is unhealthy until it answers. Running calls continue.
//   - 4 s of silence on all connections, or 10 s on one: The client closes the connection and fails its requests with 503.
//   - No connection: Requests fail at once with 503. The client reconnects after 10 ms, doubling up to 0.8 s.
//   - 16 MiB of unsent requests on a connection: Send fails with 503; Call waits until its deadline.
//   - 16 MiB of unsent replies on a connection: The server stops reading from it.
//   - 4,096 running handlers on a connection: Further requests get 503.
//
// The transport never retries. A request that failed may still have run. A panic in a query, a push, a merge, a probe,
// a listing or the check of an appended record fails that request, and one in a flush quarantines the record that
// causes it. In the other handlers, such as those that change a replica or the ring, it ends the node, because their
// state may be inconsistent.
package transport
