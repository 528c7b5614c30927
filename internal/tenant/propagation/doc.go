// Package propagation ensures that a request which starts after a change of the settings was confirmed sees that change,
// on every node.
//
// The bucket orders and stores the changes, but requests must not depend on it. So the rule is an intersection of quorums:
//
//	announce.go  A change is confirmed once two replicas of EVERY partition hold it, or one that is in sync.
//	catch_up.go  Before a node authorizes a request, it obtains the newest version among two replicas of ANY partition.
//	collect.go   It asks the replicas that answered first last time, and hedges, so that a slow one does not delay it.
//	vote.go      A node votes for a partition only while it cannot have missed the announcements to that partition.
//	lease.go     A node does that in the background, and its voters delay a confirmation until it has the change too.
//
// So a request waits for a call only if the node holds no lease. Concurrent requests share that call. A node that
// reaches no quorum reads the bucket instead. A node that reaches neither cannot tell an outage from its own isolation,
// and refuses the request.
//
// The check precedes the request instead of traveling with its appends and listings. An isolated node would store a push
// with a revoked token on its own replica before any peer could refuse it, and repair would later copy that record.
//
// All state is in memory. A process that starts, with or without its disk, reads the bucket before it votes.
package propagation
