// Package simulation runs the product's protocols on a simulated clock, network, disks and bucket. One seed determines
// the cluster, the workload and every fault, and replays exactly.
//
// # What runs
//
// The packages quorum, replica, ring, ring/controller, clock, catalog, bucket/document, query/snapshot, storage/... and
// block run unchanged, on real records and objects. The files here stand in for the code that connects them to sockets,
// files and timers:
//
//	scheduler_test.go    events, and the coroutines in which sequential code waits
//	network_test.go      the transport
//	bucket_test.go       the object store
//	disk_test.go         the WAL and the replicas' files
//	clock_test.go        the machines' clocks
//	node_test.go         a node's start and stop
//	replica_test.go      the ingester
//	membership_test.go   the ring's distribution, and the controller's rounds
//	storage_test.go      the timers of maintenance
//	cluster_test.go      the calls between storage services
//	client_test.go       the distributor and the querier
//
// # What is checked
//
// checker_test.go knows only which entries were acknowledged, and when they expire. It requires that a successful query
// returns each of them once, that two disks hold an entry until it is uploaded, and that the objects of the manifests
// exist and, if they are checked, share no entry. recovery_test.go requires that the cluster works again after
// the faults end. usage_test.go requires that no line is billed twice.
//
// # Adding to it
//
// A fault is a method in faultInjector.getFaults. It must stay within what docs/guarantees.md tolerates, so that every
// failing seed is a bug. A background job is an element of node.getMaintenanceJobs, and an RPC is a case of
// node.handleRequest. A new way to publish needs only those two: queries read whatever a snapshot lists.
//
// Product code can run here if it starts no goroutine, waits only in its injected environment, holds no shared lock
// while it waits, and lets no map's order decide the order of its requests. TestSeedReplaysExactly checks the result.
package simulation
