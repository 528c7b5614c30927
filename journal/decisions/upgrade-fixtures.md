# Upgrade fixtures keep their pushes, and digests pin released files

**Problem.** The line codec of 3a9f2a9 changed block format 2 and its golden files together, so no test failed. The two upgrade fixtures had
80 short lines each, too few for typed columns.

**Decision.** The fixture of 0d9a875 has typed columns, rounds with summaries, joined objects, a manifest page, an expiry, a deferred
section and resends. It also keeps the request bodies. The expected results follow from those, so neither a later generator nor a recorded
answer can hide a change, and the test resends them to pin entry identity. A list of SHA-256 digests pins the released files. A comparison
with git history would fail in an archive or a shallow clone.

**Check.** A copy of that commit's `shred` and `frame` packages does not build, and its two golden files fail the digests. As an
equivalent change, two node types of `shred` were exchanged, and the golden files were written again. Their tests and both older fixtures
passed. The digests and the new fixture failed, the latter with "corrupt data".

**Found on the way.** The nodes of a fixture dialed the RPC ports at which it was written. The test now replaces those in the ring and the
registrations, as text. That first failed, because the ring's marker has its hash.
