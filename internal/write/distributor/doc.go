// Package distributor is the write path between a node's HTTP handler and the replicas. It forwards a push to one of
// the tenant's distributors, decodes and admits it, encodes its records, and appends them to partitions of the
// tenant's shard.
//
// Entries have an identity, so any step may be repeated on another node or partition when it is slow or fails.
//
// # Admission
//
// The nodes of the tenant's shard are its distributors. Another node forwards the body to one of them in its own zone,
// and processes it itself if that one fails or is late. The distributors share the tenant's rate in the background.
// Before a push of over 1 MiB, a node that has not heard of that rate for a second asks for it, and waits up to 250 ms.
// If the network splits them, each side admits the full rate. A restart refills the allowance only if no other
// distributor reports that it has refused the tenant. A push that fails, or that its client abandons, is not counted.
//
// A tenant is within its baseline until the bytes that it offers, admitted or not, exceed 1.25 times the baseline by
// half of its allowance. It is within it again once that rate has paid for its last push, or for 2 s of the baseline if
// that is more.
//
// A push waits on the node that received it, before it is forwarded or decoded. Pushes of over 1.5 MiB for each core
// (384 KiB in a burst) leave a quarter of that node's capacity to smaller ones.
//
// # Small pushes
//
// A node that gets many small pushes (up to 48 KiB, or 12 KiB compressed) holds each for up to 60 ms, so that they
// share messages and syncs. Clients that wait for each reply are exempt:
//
//   - A client that connects for each push is never held.
//   - One that has its own connections and one tenant, or is named by a proxy's X-Forwarded-For, is held only after a
//     pause of over 500 ms on that node.
//   - One that has either its own connections or its own tenant, and sends within 15 ms of each reply or after a
//     constant pause of up to 500 ms, is held for about its first eight pushes on each node.
//
// Other waiting clients may be held.
package distributor
