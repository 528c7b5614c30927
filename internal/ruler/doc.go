// Package ruler stores and evaluates alerting and recording rules.
//
// # Rules and assignment
//
// A tenant's rules are one versioned document in the bucket. Each tenant has a few candidate nodes in different zones,
// and a candidate evaluates the rules while no earlier one answers. There is no lease, so two nodes may evaluate at
// once.
//
// The writer of a document announces the change to the candidates. Since either may fail, one node also lists all
// documents, and the others poll its listing. No document is read again unless it has changed, so 1,000 tenants cost
// one request for each listing.
//
// # The outbox
//
// Each group has one groupDocument: the owner's epoch, the evaluation time, the alerts, and the notifications and
// samples that a receiver has yet to accept. An evaluation changes the document in memory. One worker commits it by
// conditional PUT, and one worker for each receiver sends it. A start, a takeover and a failback are one path: load the
// document, perform the evaluations since its time, and commit. A node whose commit finds another writer's document
// discards what it has not committed, and takes that path again. These invariants hold:
//
//   - Only committed alerts and samples are sent. A repeated sample therefore has its first value.
//   - An alert stays in the document until each receiver has accepted it as firing, even if it has ended.
//   - A receiver gets a resolution only after its acceptance of the firing alert is committed. No later owner sends
//     that alert to it as firing.
//   - A PUT or a conditional GET confirms the ownership before each request with notifications. Alertmanager has no
//     conditional write, so a sender that is paused or delayed after that confirmation completes its one request. That
//     request can repeat an alert after its resolution, or resolve one that fires again. The owner's next resend
//     corrects both.
//
// Unchanged alerts are not committed, so a document's time may be old. The evaluations since then have changed nothing,
// and a successor repeats those of the last catchUpWindow.
//
// # Outages of the bucket
//
// An owner whose requests fail holds its notifications and samples until a candidate with the bucket would have taken
// over. It then sends them from memory, and asks the other candidates for a later epoch in place of the confirmation.
// No other node can load the document, so takeovers and failbacks wait. If that owner is replaced before it commits
// again, the invariants do not cover what it has sent: the successor can repeat the last catchUpWindow. A node that is
// delaying a load when the outage begins continues from the document that it last read, unless another one evaluates.
package ruler
