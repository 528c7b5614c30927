# The former URL damaged the settings after a move of one endpoint

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** A bucket moved from the endpoints A and B to A and C. `admin token revoke --bucket` with the former URL reported
success, but wrote the root to A and a page to B. The token stayed valid, and a restarted node stayed unready. `admin repair-ring`
with that URL reported false damage, and wrote a version marker to the live bucket.

**Cause.** If `cluster/id.json` is on a kept endpoint, the former URL reads the new authority, which the marker of the move does not
name. Settings commands checked only that marker, and `repair-ring` checked nothing.

**Fix.** These commands check the marker, and refuse a URL of which only some endpoints are provably those of the bound bucket.
A whole copy stays allowed.

**Test.** `TestCommandsRefuseAURLWithACopyOfOneEndpoint`.

**Cost.** With several endpoints under names that the identity does not list, a command writes a probe as a node does, even `token list`.
A change is refused if the listed endpoints answer for only some of them; see
[reading-commands-refused-endpoint-aliases.md](../storage/reading-commands-refused-endpoint-aliases.md).
