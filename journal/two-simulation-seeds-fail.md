# Two seeds of the simulation fail (open)

**Found by** a developer (a model), who ran 20,000 seeds from 700000 on 3462fe0. Both also fail on ed8846e.

    go test ./test/simulation -v -run RandomFaults -first-seed 715376 -seeds 1 -events

| Seed | Failure | What the events show |
| --- | --- | --- |
| 715376 | "acknowledged entry 3 of partition 3 has 0 copies" | Partition 4 had acknowledged the entry. All three disks of partition 3 were lost at 7.0 s, and its acknowledgement of a resend arrived at 13.4 s. The loss of three disks is outside the promises, so the checker may have failed to excuse that copy. |
| 700385 | The ring is not stable after the faults | A node stopped for good and lost its disk, and its registration was then set back. Its peers, with new disks too, wait for it. That may be a case for `declare-lost`, which the simulation's operator does not run. |

Neither cause is confirmed, and neither the simulation nor the product was changed.
