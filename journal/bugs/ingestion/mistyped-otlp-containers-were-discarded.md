# Mistyped containers of OTLP JSON were discarded with 200

**Found by** an independent tester (a model), on clients.

**Cause.** Unknown members of `KeyValue`, `KeyValueList` and `ArrayValue` were skipped, so `"attributes":{"a":"b"}` stored nothing. An array in place of one of them failed the whole export.

**Fix.** Such a value is kept as its source text, and such an attribute as one pair for each member. An attribute that has both `key` and `value` still ignores further members, as OTLP requires. A second tester (a model) found that the first version renamed the members of such an object after one named `key`; an object in place of the list is now an attribute only if it has a typed value.

**Test.** `TestMistypedOTLPContainersAreKeptAsText`.
