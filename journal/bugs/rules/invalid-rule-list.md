# The list of rules was invalid YAML

**Found by** an independent tester (a model), on public reports about similar systems.

**How it showed.** After an `expr` that began with a blank line, no client could parse the list. A `retention_stream` with such a selector
was refused.

**Cause.** The YAML encoder writes a wrong indentation indicator for some block scalars.

**Fix.** Only simple texts may become block scalars. The others are quoted.

**Tests.** `FuzzListedRulesDecodeToTheStoredOnes`, `TestSelectorMayBeABlockThatBeginsWithABlankLine`.
