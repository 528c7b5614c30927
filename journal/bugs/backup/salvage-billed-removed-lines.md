# A salvage billed expired lines again

**Found by** an independent tester (a model), on the operator's tools: 83,670 bytes for 55,780, when the copy had objects that awaited their deletion.

**Cause.** The salvage adopted those objects without the credit that a publication gets for lines that the manifest has had and removed.

**Fix.** It takes that credit, for expired and for deleted lines.

**Cost.** A salvage reads the adopted objects in a removed time range once more. As in a publication, the credit also omits a new line that a past deletion selects.

**Test.** `TestAdoptedObjectWithRemovedLinesCountsOnce`.
