# One rejected line stopped Telegraf for good

**Found by** an independent tester (a model), on assumptions. After one line over `max_line_bytes`, Telegraf resent its batch every second. With milliseconds, the growing batch was stored repeatedly.

**Cause.** Telegraf fails a write if the bulk response has `"errors":true`, whatever the statuses of the items.

**Fix.** Its client library gets `"errors":false`. The item keeps its status 400 and its cause. Truncating long documents would have left the same stall after a timestamp outside the accepted range.

**Cost.** Telegraf does not log the rejection; the node's metrics count it. Telegraf does not name itself, so other users of version 6 of that library must read the items too.

**Test.** `TestOnlyTelegrafGetsNoErrorFlagForARejectedItem`.
