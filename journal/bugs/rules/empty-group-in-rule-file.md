# `rules test` refused a file with an empty group

**Found by** an independent tester (a model), on public reports about similar systems.

**How it showed.** Prometheus loads such a file. A namespace named `namespace` failed too.

**Cause.** `ParseFile` applied the check of the API, and expected a scalar under that key.

**Fix.** It omits empty groups, accepts a list under `namespace`, and names the group in errors.

**Tests.** `TestRuleFilesHaveSeveralForms`.
