# A late settings change must not undo a later one

## The problem

A sender fenced its forwarded copy when it gave up. One that crashed could not, so a paused receiver could commit `retention=1d` after the operator had
set `90d`. A paused node that had accepted a change itself had no fence at all, for any kind of change, and neither had one with an unread request.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Compare the old value | The later change may restore or merely confirm it |
| A deadline in the change | A paused machine does not see it pass |
| Refuse if the page has changed | A group of onboarding calls touches most pages |
| Send a refused change back, and let the node retry | A node cannot tell that its client has given up behind a proxy |
| A version for each tenant, forever | Concurrent changes of different keys would conflict, and each commit would decode them all |
| **The versions of the last 128 changed keys of each page** | Chosen. An evicted key counts as changed at the eviction's version |

A change that alters nothing is recorded too, and so now costs a commit. It is never refused, which makes a repetition after a lost reply succeed.

The command reads the base version itself, since a node that is paused before it reads the request would take one that is too new. While the command
still runs, a refusal only shows a concurrent change, so it retries. Other HTTP clients get the node's version unless they send the header.

New tokens need no order: nobody has the credential of a late one. Revocations are final.

## Cost

`experiments/onboarding` with 7,500 tenants and a 20 ms bucket, in three alternating runs of 5 s: 117, 125 and 126 calls a second before, and 128, 126 and 117
after. Another tenant's push p99 was 5 to 6 ms before, and 8 to 12 ms after.
