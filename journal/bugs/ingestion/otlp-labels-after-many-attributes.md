# An OTLP resource with many attributes lost its stream labels

**Found by** an independent tester (a model), on clients (clients/C6).

**How it showed.** With over 512 attributes before `service.name`, the line went to `unknown_service`. A level field after that
many pairs was missed too.

**Cause.** Pairs beyond four times the limit were discarded before the labels and the level were selected.

**Fix.** 64 further pairs are reserved for the names that select the stream or the level.

**Tests.** `TestLabelsAndLevelSurviveTooManyAttributes`.
