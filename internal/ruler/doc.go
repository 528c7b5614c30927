// Package ruler stores and evaluates alerting and recording rules.
//
// A tenant's rules are one versioned document in the bucket. Each tenant has
// a few candidate nodes in different zones, and a candidate evaluates the rules while no earlier one answers. There is no
// lease: two nodes that evaluate at once use the same timestamps and send the same alerts and samples, which the receivers
// merge.
//
// The writer of a document announces the change to the candidates. Since either may fail, one node also lists all documents, and
// the others poll its listing. No document is read again unless it has changed, so 1,000 tenants cost one request for each listing.
//
// An evaluation only publishes its result. Workers store the latest result, and send it to each receiver, after checkCurrent.
//
// The alerts of a group are written to the bucket when one begins, fires or ends, and regularly while one is pending. A node that has
// performed every due evaluation knows all that another one could. Any other node reads the stored alerts before it evaluates or sends,
// and performs the missed evaluations. The node that takes over, or takes back, therefore continues each alert's `for`, and a group
// whose alerts do not change costs no request. Without the bucket, a node continues from memory, and a candidate that has the
// bucket takes over. If none has it, a takeover uses the copies of standby.go.
package ruler
