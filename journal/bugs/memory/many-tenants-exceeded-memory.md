# Many small tenants took every node over its memory limit

**Found by** an independent tester (a model), on the core.

**How it showed.** 30,000 tenants each pushed one line a minute. At the first publication, three nodes of 256 MiB reached 341 to
344 MiB. A catch-up after a lost disk took the healthy nodes to 309 MiB. 7bdbd10 does the same.

**Cause.** A notice has a section for each tenant, and a publication groups all sections of its batch. Only the age, bytes and
number of the objects started a publication. The reply to a catch-up had no bound on notices.

**Fix.** A number of sections that follows `--memory-limit` starts a publication too, and bounds its batch. Notices count toward
the size of a reply. With intervals six times shorter and a lost disk, the peak is now 227 MiB. Notices still grow if
publishing cannot keep up.

**Tests.** `TestNoticesWithManySectionsArePublishedEarly`. The bound on a reply has only that run.

**Cost.** More frequent publications, and so more bucket requests, beyond about 8,700 active tenants in a partition for each GiB
of `--memory-limit`.
