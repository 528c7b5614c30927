# Lines stayed hidden after a retired replica had published them

The journal had noted this, and an independent tester (a model) reproduced it. After a volume rollback had hidden 100 of 200 lines, their holder
returned and published them. Answers with status 200 lacked them for another 43 to 50 s.

**Cause.** No query lists a retired replica, so its publication raised no mark, and cached manifests lasted until their expiry.

**Fix.** Such a replica advances the ring's version and manifest epoch after each publication. If that fails, it repeats the publication.

**Cost.** One ring write for each publication of a retired replica, after which all nodes read their cached manifests again.

**Test.** `TestPublicationOfARetiredReplicaAdvancesTheRingVersion`.
