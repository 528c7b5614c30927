# A takeover dropped the first alert of a group

**Found by** an independent tester (a model), in a review of the copies of rules.

**How it showed.** A group's first alert fired in an outage of the bucket, and the evaluator failed at its end. The alert was pending again.

**Cause.** An empty stored object discarded the copy, which might be from an earlier group with the name. But the object stays empty until the first alert.

**Fix.** A copy has the ETag of the empty object from which it derives, and is discarded only if the stored one is another.

**Tests.** `TestFirstAlertOfAGroupSurvivesATakeoverAtTheEndOfAnOutage` and `TestCopyOfAnEarlierGroupWithTheNameIsIgnored`.
