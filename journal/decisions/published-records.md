# The bucket lists the published records

**Problem.** A replica that was paused or cut off still held records that its peers had published. After an expiry and a longer retention,
a query read them, and a flush published them again. Only the peers knew that they were published, and an isolated replica, or one
whose partition has retired, has no peer to ask.

| Option | Outcome |
| --- | --- |
| Drop entries whose timestamp and arrival precede an expiry | A slow clock would then delete an import (I10) |
| Never flush without a peer | A stop and the loss of two replicas need that flush |
| Record IDs in the ledger | It may never shrink, and each refused record adds a range |
| A bounded document for each partition, which may forget | Chosen. It costs a GET and a PUT for each publication, and two GETs for each flush |

**Three paths, one test each** (`TestMissedExpiry...`).

- A *flush* reads the document before and after its upload, and discards an object that has a published record. `admin compact` lists the
  level-0 objects a second time, for a flush that ended just before the document was written.
- A *query* asks the replicas about what only one of them lists, if the watermark allows that it is published. Sending all published IDs
  with each listing would take up to 200 KB, and sending those in a peer's last summary misses the appends in its socket buffer.
- A paused *publication* had merged a source that the root then forgot. I found that one while writing the tests. The commit now reads
  the ledger if the root has a source that the writer has not seen in it.

**What remains** (`TestMissedExpiryOfASecondCopy`, an expected failure). The document stops only a flush of records with published IDs.

- An attempt of a push that reached only the absent replica has its own ID, so it counts as a late resend.
- A node that is paused within an upload, and killed before the next check, leaves an object that is published from its footer.
- A flush that ended before the peers' publication passes both checks. Only `admin compact` publishes its object before the expiry.
- A flush ignores a failed read of the document.

Record IDs in the footer would help only for an object whose records are all published, and not for the first case. One rule would end all
four: a longer retention stores the cutoff of the last expiry with an arrival time, distributors with those settings assign only later
arrivals, and scans and merges of unpublished data omit the entries that precede both. A slow clock then deletes no import. It is not built,
because the scans assume that a deletion selects all copies of an entry or none.

**Removed.** That rule was [built](expiry-deletions.md) afterwards. It made the document, the second listing of a query and the checks of commits
unnecessary, and none of them was released. Only a flush's read of a large tenant's root remains, which avoids a copy after a lost reply.
