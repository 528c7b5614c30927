# A group that was created again after a takeover sent no sample until its next interval

**Found by** an independent tester (a model), on the fix of [repeated old samples](takeover-repeats-an-old-sample.md), which caused it.

**How it showed.** Within 60 s of a takeover, a group with `interval: 1h` was deleted and created again with other series. The rule was healthy, and the new series had no sample.

**Cause.** The held copy listed the samples of the deleted group as delivered, by a hash that the new group shared.

**Fix.** The hash includes the ETag of the group's initial object, which is unique and which copies carry. The expression would not do: an edit must repeat no sample.

**Cost.** Two nodes that disagree on that ETag repeat the latest sample, as they do without a copy.

**Test.** `TestGroupThatIsCreatedAgainAfterATakeoverSendsItsSampleAtOnce`, which failed without the fix.
