# The templates of one rule took 700 MiB

**Found by** an independent tester (a model), on access control and rules.

**How it showed.** 64 annotations compiled a large pattern for each series.

**Cause.** Each executor cached 16 patterns, and kept its last output.

**Fix.** The process has one cache of about 10 MiB, for rules and queries. Executors keep no output.

**Tests.** `TestExecutorsRetainNoPatternsAndNoOutput`.
