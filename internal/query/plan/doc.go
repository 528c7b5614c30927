// Package plan is the part of a query that all kinds share on the node that receives it, its coordinator.
//
// The coordinator takes a snapshot of the tenant's sources, which may hold copies of each other's entries, and sends each
// source to the node that has its bytes (Scatter). It reads no index and no block. A query returns a complete answer or an
// error (I8): if a source has disappeared, it takes a new snapshot and repeats only what it could not read.
//
// # Memory for results and lists
//
// A result that does not fit waits until earlier ones are sent. One of over 7% of --memory-limit can also wait for
// flushes, which hold their memory while the bucket is unreachable.
//
// A metric or label query lists all objects of its time range that may hold its service_name. The figures are for each
// GiB of --memory-limit:
//
//   - Up to 10,240 in the query: It never waits for its list.
//   - Up to 131,072 in all running queries of the tenant: It may exceed the quota below, by about 262,144 for all
//     tenants together. If it still waits after a second, a query of a tenant that holds 1.5 times as many restarts.
//   - More: Tenants take turns in a quota of 262,144.
//   - Over 262,144 in the query: It reads its range in parts. It gets 400 if that many objects overlap in time.
package plan
