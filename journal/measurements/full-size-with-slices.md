# The production load with early refusals, the query gate and slices

**Question.** At [a quarter of the size](overload-at-a-quarter-size.md), the burst holds with slices. The largest tenant's owner and its table nodes do work that grows with
the tenant, at one place, so no smaller cluster shows their limit. What breaks first at 3,700,000 lines/s of one tenant?
