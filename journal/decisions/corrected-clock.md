# Which clock a node believes

## Problem

Each node trusted its wall clock. One that was 31 days fast deleted 50 of 50 unexpired entries, one that was 12 minutes
slow rejected current lines, and either gave empty answers with status 200 while it stayed ready.

## Options

| Option | Why not, or why |
| --- | --- |
| Become unready when the clock differs from the bucket's | A wrong clock in the object store takes every node out at once. |
| Always follow the bucket's `Date` | The same single clock then deletes and hides lines, and it has a resolution of 1 s. |
| Measure retention from the newest data, as Prometheus does | Covers only deletion, and an idle tenant's lines never expire. |
| Exchange corrected times between nodes | An error spreads and then confirms itself. |
| **Vote among uncorrected clocks** | Chosen. |

With three nodes, two that are wrong in the same way must lose against the third and the bucket, and two right ones must
win against the bucket alone. That gives the bucket a weight between 1 and 2 nodes. A vote asks four peers, so it costs
two small RPCs a second on each node at any cluster size, and no bucket request while the clocks agree.

"All nodes are 40 days fast" and "the bucket is 40 days slow" give the same observations. No vote can separate them, so the
decisions that lose or hide a line take the safer of both times. The cost is that expired lines stay while the clocks disagree.

## What changed during the design

- The monotonic clock was first meant to hide every step of the wall clock. But it stands still while a machine is
  suspended, and then the step is right. A step therefore starts a vote, and requests wait for it.
- A vote in which no peer answered would have switched a node to a wrong bucket's time. A confirmed time is now replaced
  only by another confirmed one, and the last reading of a silent peer still counts.
- The S3 library signs with `time.Now`, so a clock that is 15 minutes off cannot even read the bucket. Requests are signed
  by the AWS SDK's signer instead, with the time of the endpoint's last response. That needs no vote: only the store judges a signature.
