# An outbox for each rule group

[The first ruler](ruler.md) assumed that two evaluators send identical alerts. They do not: one may have sent an alert that the other has yet
to evaluate. Standby copies, marks, replays and handbacks each inferred afterwards what had been sent. At 7bdf6f3e six expected failures
remained, and the model test depended on the order of goroutines and excused one seed.

One document for each group now stores that fact. `internal/ruler/doc.go` has the protocol.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When a takeover writes | A PUT that raises the epoch first. Each quiet group would cost one, and two nodes with a cut link could fence each other before either commits | The first commit is the takeover, so each successful PUT makes progress. Successive takeovers back off to 8 s |
| What precedes a resend | Nothing, as before. An owner whose queries fail then repeats an alert that its successor has resolved | A conditional GET, which the receivers share |
| A paused sender | A lease, during which the successor holds its resolutions for 6 s. It delays each takeover, and still fails for a pause after the last check | One request can be stale, and the documents say so |
| The start of an outage | Sending from memory at the first failure. A node that alone has lost the bucket then sends what its successor repeats | Hold the outbox until a handover would have happened, about 25 s. Nothing is lost meanwhile |
| Acknowledgments | One PUT for each | An alert's is committed at once, since its resolution depends on it. A sample's shares the next evaluation's PUT, and a resolution needs none |
| Failed queries | Advancing the stored time, which hides the evaluation from a node that can perform it | If every query fails, the state stays |

## Requests

1,000 groups of one rule in 50 tenants, with an interval of 1 minute and two Alertmanagers, for 10 minutes of virtual time on three nodes
(`runCluster`, with a hook that counts the requests under `rules/alerts/`):

| Each group | GETs before | PUTs before | GETs after | PUTs after |
| --- | --- | --- | --- | --- |
| Is quiet | 0 | 0 | 0 | 0 |
| Has a firing alert | 0 | 0 | 10,000 | 0 |
| Has a pending alert | 10,000 | 10,000 | 0 | 10,000 |
| Fires and resolves once | 2,000 | 2,000 | 4,000 | 4,991 |
| Records a series | 0 | 0 | 0 | 10,000 |

Recording groups pay most. While a receiver is down, each of their PUTs also rewrites the backlog, up to 10 minutes or 8 MiB for a tenant.

The package has 505 source lines fewer, not the 1,000 of the estimate: the outbox, the staleness markers and the outage rules take the rest.

## What the tests found

- At the end of an outage, a waiting candidate loaded the document before the owner had committed, and repeated 30 s of alerts. A load that
  follows an outage now waits 7 s, and the owner retries its commit every 2 s.
- A node that resumed during an outage sent a group that had been deleted in its pause. The request for epochs now has the rules' version.
- A sender and the committer woke each other without a delay while the node had handed its tenants over.
- Seed 687 of the model paused one node in four successive requests. The node took that for an outage, and sent uncommitted samples. A late
  answer now resets the count of failures. The first 1,500 seeds had no other failure.

A cluster of 7bdf6f3e with nine tenants was upgraded node by node, rolled back, upgraded, finalized and restarted, with one node killed in
each pass. Each firing and pending alert kept its start, none was resolved, and Prometheus had each sample of a rule with an interval of 2 s.
