# The test of a record's repair truncated a live segment

**Found by** a developer (a model), who ran the tests with random delays at each lock.

**How it showed.** `TestCorruptRecordIsRepairedFromPeer` waited in vain for the repair in 10 of up to 600 runs. The damaged
replica no longer exchanged summaries with its peers.

**Cause.** The test corrupted the segment with `os.WriteFile`, which first truncates it. A node that checks its files at that
moment finds a lost file, and rightly leaves its quorums until a restart.

**Fix.** The test overwrites the bytes in place.

**Tests.** That test, with unchanged assertions.
