# Restarts let a small tenant exceed its rate

**Found by** two independent testers (models), in recorded runs under faults.

**How it showed.** A tenant with a baseline of 20 KB/s that offered 30 times that got 13 to 18 times. Without faults it got 11.9
times, which is the rate and the allowance of 4 MiB.

**Cause.** A restarted coordinator has a full token bucket, and so has one that was paused or idle before it took over. The other
distributors adopted that state, so each change of the coordinator granted the allowance again.

**Fix.** A distributor that has refused the tenant reports its own tokens, and which copy they derive from. A coordinator with
another copy takes the lower number. It takes no deficit, which may be that of a failed push, and nothing from a node that has not
refused the tenant. So a tenant within its limit is not affected.

**What remains.** The state is only in memory. If all distributors that have refused the tenant restart together, or the client
leaves them at that moment, it gets the allowance once more. Starting with an empty bucket would instead refuse the backlog that
agents send after a restart.

**What a fix needs.** A tenant that had used its allowance and one that was idle leave the same disks and bucket, so no rule at the start can tell them apart. A node would have to
store the tokens and the time for each tenant that it has refused, and load them before its first push. That is a new file format, and a wrong clock or a restored disk could then refuse a
tenant within its limit. It was not built. Each joint restart gives at most one allowance. From a baseline of 105 KB/s on, the allowance refills in 4 s anyway.

**Result.** Three nodes, restarted in turn nine times in 105 s, with pushes to random nodes: 16.5 times before and 10.5 after, in one
run each. A second tenant that offered 9.5 times got no 429.

**Tests.** `TestRestartsOfTheCoordinatorDoNotRefillTheAllowance` (16 to 20 times before, at most 11 after),
`TestRestartsRefuseNothingWithinTenTimesTheBaseline` and `TestStaleCopyPassesOnNoRefundedCharge` in `internal/write/admission`.
`TestRestartOfAllDistributorsDoesNotRefillTheAllowance` shows what remains, and is expected to fail.

**Cost.** Three more fields in RPC messages.
