# The recorded URL of a bucket was not escaped

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** A move to a prefix with `%` or `#` could not be abandoned without `--former-bucket`: `admin rebind` failed to parse
the URL in its own marker. With the prefix `a%20b` it read the prefix `a b`, warned, and left the copy open to nodes.

**Cause.** `Location.String` joined the decoded path and the endpoints into a URL, which `ParseLocation` and `OpenLocation` decoded again.
The comparison after a move from such a prefix had the same fault, and so had an endpoint with an IPv6 zone.

**Fix.** `Location.String` escapes both.

**Test.** `TestLocationKeepsReservedCharacters` in `internal/bucket`.

**Cost.** None. `cluster/id.json` stores the decoded path, as before.
