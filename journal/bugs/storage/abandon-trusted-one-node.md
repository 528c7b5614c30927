# `abandon-object` deleted an intact object

**Found by** the developers, as a limit of verified reads, and shown on real processes by an independent tester (a model).

**How it showed.** One node's path to the bucket flipped the same bit in every response. `verify` named the object there, and `abandon-object` deleted
it, while two other nodes read it intact.

**Cause.** Two equal responses count as the stored content, and the command deleted on that evidence. A rebuild likewise copied such a response
without checking it, and then deleted the source.

**Fix.** The node asks others, from other zones first, until two have confirmed the damage. It refuses if one reads the object intact, or none
confirms. A deferred section whose level-0 object is intact is refused too. A rebuild verifies the checksums of the bytes that it copies. Keeping an
abandoned object was rejected: it could hold deleted lines.

**Cost.** The command needs a second reachable node of this release, and reads the object three times. A corrupt unlisted object now fails a rebuild
until it is restored or abandoned. A fault on the paths of all asked nodes still passes.

**Test.** `TestObjectThatAnotherNodeReadsIntactIsNotAbandoned`, `TestDeferredSectionWithAnIntactSourceIsNotAbandoned` and
`TestRebuildCopiesNoCorruptResponse`.
