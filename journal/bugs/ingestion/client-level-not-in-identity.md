# Two pushes that differed only in `detected_level` were stored as one

**Found by** an independent tester (a model), on clients (clients/C7).

**How it showed.** Both got 204, and only the first level was stored.

**Cause.** The pair is removed from the metadata and stored as the level, which was not part of the identity.

**Fix.** A level from the client that differs from the one that the entry would have without it goes into the origin, and into the
push's content hash. Comparing the stored levels would keep every identity across the upgrade, but is not enough: two such pushes
with coarse clocks would share their content hash, and so lose each other's remaining entries.

**Tests.** `TestLevelThatTheClientSentDistinguishesPushes`.

**Cost.** A push with such a level that was stored but not acknowledged before the upgrade from 7bdbd10 is stored again when it is
resent. All other identities are unchanged. The level of a line is now detected even if the client sends one.
