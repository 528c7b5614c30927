# A salvage served an outdated manifest with a missing page, and lost the newer objects

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A tool copied a running cluster's bucket while a tenant published, so the copy lacked a page of its outdated root.
Searches that did not need the page answered 200 without the newer lines. After the page was restored, all searches had 195 of 390
lines, and garbage collection deleted the other objects.

**Cause.** The salvage accepted the root, and the damage then ended the adoption of the unlisted objects. Nothing recorded that the
adoption was still due. With an outdated marker, nothing had shown the root's age in the first place.

**Fix.** After any damage that prevents the adoption, the salvage raises the tenant's marker above every version of its root. Only a
rebuild, which lists all stored objects, makes the manifest readable again. The warning names that command.

**Cost.** All of the tenant's searches fail until the rebuild, also if the damaged page or root is restored after the salvage.

**Test.** `TestCopyWithAMissingPageNeedsARebuildAndKeepsTheNewerObjects`.
