// Package membership runs the ring protocol on a node. It keeps the node's ring current, joins the cluster, competes
// for the lease and, while it holds the lease, runs the controller.
//
// An idle cluster is almost silent: nodes report to the controller only when they need something, and the controller
// polls all nodes only while something changes or fails. Its polls also announce each new ring version.
//
// # Messages
//
// All are CBOR messages of the RPC protocol, with integer keys.
//
//   - Poll (100): the controller sends a ring version, which the node loads from the bucket. The reply has the node,
//     its ring version and the status of each replica.
//   - Report (101): a node sends itself and its ring version. The reply has the controller's ring version.
//   - Health (102): any node asks another for its readiness, CPU load and memory.
//   - Copy ring (104): a node whose read of the bucket fails or is slow sends its ring version. The reply has a newer ring.
//
// A node reports while the ring lacks its generation or lists it as down, and while a partition peer has been silent
// for 3 s. The controller polls all nodes after a report, during a change and while a node is unreachable. Otherwise it
// polls two nodes about every 2 s.
package membership
