# `admin verify` missed corruption of the postings

**Found by** an independent tester (a model), on the storage path.

**Symptom.** One bit of an object's postings frame was flipped, and queries by that label got 500. `admin verify` found no
problem, and `abandon-object` refused the object as intact.

**Cause.** Both decoded the entries through a merge, which reads only the block list of the index.

**Fix.** Both also decode the whole index of each section.

**Test.** `TestVerificationDetectsAFlippedBitAtAnyOffset`.

**Cost.** One or two more reads for each section.
