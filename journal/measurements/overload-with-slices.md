# A quarter of the production load on a cluster that is too small for its burst

**Question.** On 120 cores, the baseline of 1,000,000 lines/s fits, and the burst to 1,830,000 does not. Does goodput stay near its peak, do the other tenants keep their latency, and is all
normal 30 s after the burst? One machine cannot show this, since its links and its kernel are shared by all nodes.
