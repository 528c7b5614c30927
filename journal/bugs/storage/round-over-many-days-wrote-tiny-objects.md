# A round over more than 64 days wrote one object for each stream and day

**Found by** an independent tester (a model), on the core.

**How it showed.** A large tenant imported 2,000 streams with one line on each of 80 days. The bucket got 209,000 objects, none of
the tenant's lines was published for 6 minutes, and a count then took 18 to 40 s.

**Cause.** A round builds one object for each time window, and at most 64 at once. At that limit it closed all of them. Entries come
by stream and then by time, so every stream reached the limit, and each object had the entries of one stream.

**Fix.** A pass over the inputs writes at most 64 windows, and keeps them open to its end. The first pass lists the other windows,
and further passes write them. The limit on the memory of the open objects is unchanged. The import now gives about 200 objects.

**Test.** `TestRoundOverManyDaysWritesOneObjectForEachDay`.

**Cost.** A part of a round reads and decodes its inputs once for each 64 windows.
