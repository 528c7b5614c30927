# A restart with a longer retention lost the protection against late copies

**Found by** an independent tester (a model), reviewing a fix. All nodes were started with a longer retention in the file. A removed node
then returned, and so did 18 expired lines.

**Cause.** The flush before the change was tried once, while the replicas were catching up. After its failure, the change adds no deletion.

**Fix.** The flush is repeated within the check's 45 s.

**Cost.** If the cluster cannot be flushed, the change takes 45 s, and a node that started with it is unready for that time.

**Test.** `TestLongerRetentionRetriesThePublicationDuringACatchUp`.
