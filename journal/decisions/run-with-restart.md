# One restart loop for tasks that outgrow their memory

**Problem.** Queries, their label pipelines, query tasks, merges and tails each had a private error for "release, wait, run again".

**Decision.** `memory.Manager.RunWithRestart` has the loop.

- The error names its reservation. With one sentinel, the loop of a label pipeline would take the restart of the enclosing query for its own.
- The caller releases the last reservation, because the results of a query and of a task outlive their attempts.
- There is no hook between attempts. A task that must first release a CPU slot or wait for a permit asks `IsRestartError`.
- A tail shares the error but not the loop. Its wait has a timeout, may exceed `GetMaxBytes`, and may end with an overcommit or a dropped
  entry. That belongs to the overflow pool.

Each caller keeps its own sizes and priorities.
