# The error for equal labels after label_replace was undocumented

**Found by** an independent tester (a model), on clients and connectors.

**Symptom.** `sum by (pod) (label_replace(V, "pod", "k", "pod", ".*"))` got 400, which docs/logql.md did not mention.

**Cause.** The refusal is intended: a vector has one sample for each label set and step, and keeping one of two would be a wrong answer.

**Fix.** docs/logql.md states the error, and how to merge series with a new label.

**Test.** None, since no code changed. Both queries were run on a cluster.

**Cost.** None.
