// Package clock provides the time of day on which a node decides validity, visibility and expiry (I11).
//
// No single clock is trusted. The node's wall clock, the wall clocks of a few peers and the bucket's clock vote, and
// the time with the most support is carried forward by the monotonic clock. Peers report their uncorrected clocks, so
// an error cannot spread. The bucket outweighs one node but not two: with any node on its side it decides a cluster of
// three, and alone it corrects nobody.
//
// If the bucket or any two clocks are outvoted, nothing shows which side is right. Now then follows the vote, while the
// decisions that can lose or hide a line take whichever time is safer: see GetEarliestTime and ConfirmTime.
//
// Durations and timeouts do not need this package: they use the monotonic readings of time.Now.
//
// # Cases
//
//   - The node's clock agrees with the result: The node uses its clock unchanged.
//   - The node's clock is wrong, or steps: The node uses the corrected time, also while the bucket is unreachable.
//   - The node disagrees with the store, and has reached no other node: It is not ready, and answers 503 until it
//     reaches one.
//   - The node's clock steps forward, as after a suspension: It answers 503 until another node or the store has
//     answered again. The time before the step keeps lines until each of those clocks has answered.
//   - The clocks of two or more peers step forward, as they seem to after a hypervisor has paused the node: From its
//     next comparison on, it answers 503 until the store or a peer confirms the result of the vote. In an outage of the
//     store, that takes three peers that agree, or one that has not stepped.
//   - The clock of any peer steps over 5 s ahead: The time is disputed until the store has answered, since the other
//     peers may be down or have been paused too. Queries that omit end or time get 503. Other queries, pushes and
//     readiness are not affected.
//   - The store, or any two clocks that agree, are outvoted: Either side may be right. A line is accepted and kept if
//     it is valid by either time. Default query ranges and missing timestamps follow the vote.
//
// A line expires only by a time that the store and two nodes have reached, since the store may share the clock of one
// node. Retention and garbage collection wait while the store is unreachable. After a start they also wait until one
// other node of the ring has answered. Requests to the store are signed with its own time, or with the corrected time
// if it refuses that. Leases and timeouts use monotonic clocks, and certificates between nodes do not expire. A node
// that starts with a clock outside the validity of the store's HTTPS certificate answers 503.
package clock
