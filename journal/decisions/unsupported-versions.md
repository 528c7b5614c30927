# An unsupported version is not corruption

**Problem.** A design review showed that a flush quarantined a record of a newer version, after which valid data needed an
operator. And a node whose peers spoke another protocol answered `/ready` with 200, and everything else with 503.

**One error.** Every version check returns `envelope.ErrUnsupportedVersion`, which carries status 503. Repairs already acted only
on the corruption errors, so a test that gives each kind of frame a newer version found no fault in publishing, compaction,
abandoning or rebuilding. The flush was the exception, since it quarantined after any error. Version 0, as in `{}`, is corruption:
no release wrote it.

**The flush.** Failing the whole flush was simplest, but one tenant's record would then fill the WAL of all. The newer records are
split off like undecodable ones, and stay in the WAL.

**Readiness.** A node is unready while the ring or the lease has a newer format, or while the incompatible peers outnumber the
connected ones. Two other rules were rejected. "Any incompatible peer" lets one wrong node take a cluster out of its load balancer.
"Any partition without a compatible quorum" needs connections to all nodes. A peer of 0d9a875 cannot be recognized by its
connection, because it fails in TLS, before the preface. It shows as a ring entry without keys, which may also be a dead node, so
that only explains a start that is waiting.
