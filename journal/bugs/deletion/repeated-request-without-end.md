# A repeated delete request without `end` became a second request

**Found by** an independent tester (a model), on deletion. After a 503 the client repeated the documented request, and canceled the ID that
it got. The first request then erased the lines.

**Cause.** `end` defaults to the current time, and a repetition had to have the same `end`.

**Fix.** A request whose end is not before its creation is open-ended, so no stored field is needed. A repetition extends it, since its 204
promises that the newer lines are hidden too, and restarts the cancel period, since those lines need all of it. Unbounded restarts would let
an hourly job prevent every removal, so only repetitions within the first cancel period count.

**Cost.** Repetitions delay the removal by up to one cancel period.

**Tests.** `TestRepeatedRequestWithoutEndIsOneRequest`, `TestRepetitionsDelayTheRemovalByAtMostOneCancelPeriod`.
