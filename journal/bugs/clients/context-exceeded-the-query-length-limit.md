# `query -C` failed if `max_query_length` was below two days

**Found by** an independent tester (a model), on clients.

**Cause.** The command listed the label names of a day on each side in one request, and the lines of each side in another.

**Fix.** It halves each refused range, and reads the nearer half first, so the context still reaches 24 hours.

**Test.** `TestContextSpansADayBeyondTheQueryLengthLimit`.
