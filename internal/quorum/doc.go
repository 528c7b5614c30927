// Package quorum writes to and reads from a quorum of a partition's replicas. It holds both ends of the two requests:
// the Client of distributors and queriers, and the Server of ingesters. docs/guarantees.md defines the invariants (I)
// and the counterexamples (T) that the comments name.
//
// The decisions are in two state machines without I/O, which take encoded replies and return what to do next:
//
//	append.go  when a record is acknowledged (I3, T1)
//	read.go    when the listings of a partition are complete (I2, T4)
//
// Client drives them. It is sequential code that waits only through an Environment, and holds no lock while it waits.
// The simulation in test/simulation therefore runs the whole package, from Client to Server, and replays it exactly.
package quorum
