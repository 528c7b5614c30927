# A longer retention deletes the obsolete objects

Replaced by a [stored cutoff](retention-cutoff.md).

**Problem.** Expired lines returned in two ways once the retention was lengthened.

1. `admin compact` expired only flushed lines, so all 2,000 unflushed lines of a test returned. It also used the confirmed time, which
   lags by up to a second because the bucket's `Date` header has whole seconds.
2. A rebuild or a restore lists every stored object, including those that await their deletion after an expiry.

**Decision for 1.** The command flushes first. A pass waits until the confirmed time reaches the command's start, but only if an object
overlaps the gap, so most compactions do not wait. With a clock over 10 s behind, it expires what it can and fails.

**Options for 2.**

| Option | Outcome |
| --- | --- |
| Record each expiry in the root, and filter copies by it (before) | Failed. A root that was set back covers live lines, so a rebuild had to ignore it, and a restore could omit lines. About 280 lines |
| A permanent cutoff | Blocks imports of old lines, and makes a mistaken shortening final at once |
| Delete at once at each expiry | A crash after the commit leaves the objects, and level-0 objects and earlier merge inputs have the lines too |
| Refuse the longer retention until the objects are gone | A damaged manifest would block the change that prevents loss |
| Store it, and keep its fence pending until they are gone | Chosen |

**What the first design missed.**

- Unlisted data objects are not enough. A rebuilt ledger or a salvage publishes the stored level-0 objects again, and any node may
  publish a committed deferred section again. The fence deletes both.
- A collection restarts the tenant's merges. With one damaged manifest, the background retries of a fence for all tenants would have
  done that to every tenant every 10 minutes. They now omit the finished tenants.

**Cost.** Two listings for each affected tenant, and one read of every tenant's version marker. Running queries of all tenants may plan again.

**What remains.** A writer that is paused across the fence, or an interrupted rebuild, can leave an object with expired lines until a
later collection. A rebuild in that time returns them, as does one that repairs the manifest which kept the fence pending.
