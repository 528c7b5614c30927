# A repeated YAML key exhausted a node's memory

**Found by** an independent tester (a model), on stress.

**How it showed.** A rule group of 10,000 lines `k:` took a node past 3 GB.

**Cause.** The YAML decoder compares each pair of keys, and formats an error for each equal pair. It repeats errors for each alias too.

**Fix.** `yamlguard.CheckTree` refuses repeated keys, mappings of over 1,024 keys and large expansions of aliases in linear time. Rule
groups, rule files, `--config`, `tenant apply` and overrides use it.

**Cost.** A rule group is parsed twice.

**Tests.** `TestCostlyYAMLIsRefusedBeforeItIsDecoded`, `TestRepeatedKeyOfAFileGivesOneError`.
