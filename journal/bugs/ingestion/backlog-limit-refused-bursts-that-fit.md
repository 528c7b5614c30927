# The limit on a backlog refused bursts that fit

**Found by** an independent tester (a model), on overload. These are regressions of [turning the limit on](overload-accepted-more-than-it-published.md).

**How it showed.** Three nodes of one CPU each take about 120 MB/s. The runs after the fix are single runs of the tester's scripts.

| Case | 429s before | After | Largest raw backlog after |
| --- | --- | --- | --- |
| V1: a kill at 60 MB/s, beside the tenant's searches | 7% and 14% | 0 | 1.1 GiB |
| V2: the bucket stalls beside another tenant's searches, for 10 s at 75 MB/s and for 15 s at 70 MB/s | 15% and 10% | 0 and 0 | 1.7 and 2.2 GiB |
| V3: 110 MB/s, from 30 s after 15 s at 180 MB/s | 967 and 262 | 0, and none during the spike | 2.4 GiB |
| V4: a pause of 10 s at 70 MB/s, beside the tenant's searches | 1,387 and 860 | 0 | 0.8 GiB |

**Cause.** The bound was fixed before the fault, and searches kept it from being renewed. One sample above it started the limit, which then refused from half of the
bound. That is the size of an ordinary round, so the limit renewed itself.

**Fix.** Searches yield at the same bound. Pushes have their own threshold, of twice the bound and at least 1 GiB for each core. It follows twice the backlog while writes
do not saturate the node. The limit starts after 10 s above it, and refuses nothing below it.

Two drafts let a dip of the CPU use raise or end a threshold that the backlog exceeded. At a steady 175 MB/s, the first reached 6.0 GiB and kept growing, and the second lost its
limit after 70 s. The final code kept the backlog between 3.4 and 4.7 GiB for the last 80 s of 100 s, and accepted about 130 MB/s.

**Tests.** `TestTemporaryLossOfCapacityRefusesNoBurstThatFits` is new. `TestOverloadRefusesOnlyTheExcessAndEndsWithinThirtySeconds` now requires 80% of the capacity to be
accepted, and recovers to a rate above the baseline. No test covers the dips of the two drafts.

**Cost.** The backlog of an overload is larger, and takes longer to drain. Three assertions were relaxed for that. The two on the largest backlog allow 2.5 GiB instead of 1 and 1.2 GiB.
The one on a drained backlog 30 s after the burst now applies later, and its strict form is in the expected failure below.
Searches of the burst's last minute took up to 9 s after the stall of 15 s.

A deep overload is much worse for the bursting tenant's searches. These are single runs of `overload-3x --scale 0.5 --rate 36000 --incident-rate 0.5`:

| | Before, with a burst of 60 s | After, 70 s |
| --- | --- | --- |
| First refused push | Within 10 s | After 20 to 30 s |
| The burst's failed probes of new lines | 0 of 100 | 18 of 120, in 30 s around the start of the limit |
| Its failed incident searches during the burst | 8% | 77%, nearly all with 429. They still failed 30 to 40 s after it |
| Slowest probe of other tenants | 0.7 s | 1.2 s |
| Goodput in each 30 s | 46,000 and 42,000 lines/s | 82,000 and 32,000 lines/s |

The raw backlog peaked at 2.4 GiB, refusals of pushes ended within 10 s of the burst, no other tenant was refused, and every answer was right.

**Open.**

- The model's node at 3 times its capacity needs about 50 s for one round, so its backlog outlasts the burst by over 30 s. With a draft, it also refused 3% of a rate of twice
  the baseline in the following minute. `TestDeepOverloadOfASlowNodeEndsWithinThirtySeconds` is expected to fail. A limit that follows the measured rate of publishing was not tried.
- After 1.5 times the capacity, a rate of 88% of the accepted one got 4 refusals past 30 s in 1 of 20 runs of the model. The regular test recovers to 70% of it.
- Dips of the CPU use can still raise the threshold while the backlog is below it, so a slight overload may be limited late.

The tester's two leads were confirmed by reading the code, and neither was run or changed:

- **A large tenant within its baseline can be marked as lagging.** `Backpressure.Update` knows no rates. If other traffic saturates the node and that tenant's backlog nears its bound,
  its costly searches yield and can get 429. Its pushes are not refused, since `checkRate` asks only above the baseline.
- **One failing publisher lifts the limit.** `Ingester.GetLargeBacklogs` returns nothing if the uploads of any partition are failing. All tenants then count as empty on that node, and
  get a new threshold from their larger backlogs afterwards. This errs towards accepting; the limits of the disk and the index still apply.
