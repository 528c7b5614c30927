package memory

// Class is a use of memory. A task that holds a reservation may wait only for a later class, on any node. Once it holds one of a
// class after Prefetch, it waits for at most GetGuaranteedBytes, and not for the classes from Flush to Compaction. It gets
// anything else with TryReserve or TryGrow. Reservation.Grow is the one exception.
type Class uint8

// The classes, in the order in which a task may wait for them.
const (
	// QueuedQuery is the text of the read requests that do not hold memory of class Query yet.
	QueuedQuery Class = iota
	// Query is a read request's parameters, compiled query and plan, until the last byte of its response. It never borrows,
	// so its holder may wait for any size of a later class.
	Query
	// Prefetch is what publishing and compaction read before a merge. Like Query, it never borrows.
	Prefetch
	// LogResult is the entries that a coordinator has collected, until they are sent.
	LogResult
	// Aggregate is every other result. It is apart from LogResult, so that a search never waits for a long aggregation.
	Aggregate
	// Tail is the queues and histories of live tails. It never borrows: a tail would keep the shared pool from ever being free.
	Tail
	// Listing is a coordinator's lists of records and objects.
	Listing
	// Scan is the input of a query task that may wait for the bucket.
	Scan
	// LocalScan is the input of a query task that reads only this node's disk.
	LocalScan
	// PreemptibleScan and PreemptibleLocalScan are the input of a query task that still waits for Scan or LocalScan. They have no
	// reserve, so only a TaskReservation may wait for them.
	PreemptibleScan
	PreemptibleLocalScan
	// PushBody is the bodies of pushes, as far as they have arrived.
	PushBody
	// Push is decoded pushes and their records, until they are acknowledged.
	Push
	// Replica is the records that wait for the WAL. The ingester divides this reserve itself.
	Replica
	// Flush is the records and the object of running flushes.
	Flush
	// Round is the slices of large tenants.
	Round
	// Publish is the merges of other publishing.
	Publish
	// Compaction is the merges of compaction, and verification.
	Compaction
	// RPC is the messages that the transport is receiving or sending.
	RPC
	classCount
)

// sharedPercent is the part of the budget from which classes borrow beyond their reserves.
const sharedPercent = 22

// maxOvercommitPercent bounds what all classes together take from each other's unused reserves.
const maxOvercommitPercent = 30

// classShare gives the sizes of a class, in percent of the budget.
type classShare struct {
	name string
	// reserve is available to the class whatever the other classes hold.
	reserve float64
	// protected is a further reserve for the tenants that hold little, for when other tenants hold all the rest.
	protected float64
	// maxBorrowed bounds what the class takes from the shared pool.
	maxBorrowed float64
	// isolated is what the tenants of the class get together, whatever one further tenant holds of the class and of the shared
	// pool. What the class lacks for that is an overcommit on the unused reserves of other classes.
	isolated float64
	// hasLargeWaits lets one reservation wait for reserve plus maxBorrowed. Otherwise it may wait only for reserve.
	hasLargeWaits bool
}

var classTable = [classCount]classShare{
	QueuedQuery: {name: "queued_query", reserve: 1.5, protected: 0.5},
	Query:       {name: "query", reserve: 4, protected: 1.5},
	LogResult:   {name: "log_result", reserve: 2, protected: 2, maxBorrowed: sharedPercent, isolated: 6, hasLargeWaits: true},
	Aggregate:   {name: "aggregate", reserve: 2, protected: 0.5, maxBorrowed: sharedPercent, isolated: 6, hasLargeWaits: true},
	Tail:        {name: "tail", reserve: 1, protected: 0.5, isolated: 9},
	Listing:     {name: "listing", reserve: 1, protected: 0.5, maxBorrowed: 12, hasLargeWaits: true},
	Scan:        {name: "scan", reserve: 6, protected: 2, maxBorrowed: 4, isolated: 6},
	LocalScan:   {name: "local_scan", reserve: 2, protected: 1, maxBorrowed: 4, isolated: 2},
	PushBody:    {name: "push_body", reserve: 3, protected: 1, maxBorrowed: 9, isolated: 4, hasLargeWaits: true},
	Push:        {name: "push", reserve: 8, protected: 2, maxBorrowed: 16, hasLargeWaits: true},
	Replica:     {name: "replica", reserve: 2.5},
	Flush:       {name: "flush", reserve: 7.5, maxBorrowed: 12.5, hasLargeWaits: true},
	Prefetch:    {name: "prefetch", reserve: 4},
	Round:       {name: "round", reserve: 10, maxBorrowed: 11, hasLargeWaits: true},
	Publish:     {name: "publish", reserve: 5, maxBorrowed: 7, hasLargeWaits: true},
	Compaction:  {name: "compaction", reserve: 4, maxBorrowed: 8, hasLargeWaits: true},
	RPC:         {name: "rpc", reserve: 1, protected: 1, maxBorrowed: 8},

	// isolated is the size of the largest task.
	PreemptibleScan:      {name: "preemptible_scan", isolated: 6},
	PreemptibleLocalScan: {name: "preemptible_local_scan", isolated: 2},
}

// isForStorage reports whether the class serves its waiters in arrival order, whatever their tenants and sizes. The many
// merges of small tenants would otherwise starve those of a large one.
func (c Class) isForStorage() bool { return classTable[c].protected+classTable[c].isolated == 0 }

// isForTasks reports whether the class serves first the tenant that has held it for the least time, whatever the size of its
// request. The small tasks of many tenants would otherwise starve a larger one.
func (c Class) isForTasks() bool { return Scan <= c && c <= PreemptibleLocalScan }

// getPreemptibleClass requires that c is Scan or LocalScan.
func (c Class) getPreemptibleClass() Class { return c - Scan + PreemptibleScan }

// getBorrowingRank orders the classes that wait for the shared pool, lowest first.
func (c Class) getBorrowingRank() int {
	switch {
	case PushBody <= c && c <= Flush:
		return 0
	case c == Round:
		return 1
	}
	return 2
}

func (c Class) String() string { return classTable[c].name }
