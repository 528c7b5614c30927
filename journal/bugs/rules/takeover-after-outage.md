# A takeover at the end of an outage fired from old alerts

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** An alert fired after 20 s of a `for` of 48 s.

**Cause.** The candidate that first noticed the bucket took over, with the alerts from before the outage.

**Fix.** A handover requires that the caller has had the bucket for 10 s, and that the evaluator has lacked it for 4 s. The age of stored
alerts does not count toward `for`.

**Cost.** A takeover from a node without the bucket begins 4 to 7 s later, and performs the evaluations of that time.

**Tests.** `TestOutageOfTheBucketCausesNoHandover`.
