# The test of secrets in errors could reach another test's server

**Found by** a developer (a model), who repeated tests in many processes at once.

**How it showed.** `TestErrorsContainNoSecret` failed in its 94th run: a query to a closed server printed another test's lines.

**Cause.** The test closed a server to get an address that refuses connections. The kernel assigned the port to another process.

**Fix.** The address comes from `clustertest.FindFreeAddress`, which reserves a port below the ephemeral range.

`TestClosedPortAndOtherNodeShowAnAbsentPeer` once got a connection at a closed server's port too, and has the same fix.

**Tests.** Both tests, with unchanged assertions.
