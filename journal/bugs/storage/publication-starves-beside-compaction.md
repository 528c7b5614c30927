# Background compaction starved a publication

**Found by** two independent testers (models), on the storage path and on its leads.

**Symptom.** A push with lines on 2,500 days was not published after 100 s, and its objects were uploaded again and again.

**Cause.** Its commit rewrote many pages, so two commits of compaction always came first. The writer then could not tell whether
its PUT had applied, and repeated the whole merge.

**Fix.** The hashes in the version marker show that a PUT has not applied. After two conflicts, a commit keeps its objects in
the root, which takes one PUT, and the next commit moves them to pages.

**Test.** `TestLargeCommitIsNotStarvedBySmallOnes`.

**Cost.** Until that next commit, the root may list up to 16,384 objects.
