# Mistyped containers of OTLP JSON were discarded with 200

**Found by** an independent tester (a model), on clients.

**Cause.** Unknown members of `KeyValue`, `KeyValueList` and `ArrayValue` were skipped, so `"attributes":{"a":"b"}` stored nothing. An array in place of one of them failed the whole export.

**Fix.** Such a value is kept as its source text, and such an attribute as one pair for each member. An attribute that has both `key` and `value` still ignores further members, as OTLP requires.

**Test.** `TestMistypedOTLPContainersAreKeptAsText`.
