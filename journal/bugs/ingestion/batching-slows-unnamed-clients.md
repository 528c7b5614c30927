# Batching slows some clients behind a proxy (open)

**Found by** an independent tester (a model). [Other rules](../../decisions/push-batching.md) have since exempted most of the clients of that test.

**How it shows.** A client that waits for each reply and changes its tenant with each push gets 19 pushes a second behind a proxy that shares connections. With `X-Forwarded-For`, it gets 664.

**Cause.** Its pushes have no connection, tenant or address in common. Independent clients could send the same requests at the same times, and those should be held.

**What a fix needs.** Only an experiment can tell the two apart: a waiting client sends more when nothing is held. The attempt with control intervals took 15 s to detect one, raised the CPU time
of `small` from 636–698 to 758–790 millicores, and cannot see one client in the noise of a large cluster. Without batching, small pushes take about twice the CPU time.
No line is lost or refused, so the behavior stays.

**Test.** `TestUnnamedClientOfManyTenantsBehindAProxyIsHeldOnlyAtFirst` is expected to fail.
