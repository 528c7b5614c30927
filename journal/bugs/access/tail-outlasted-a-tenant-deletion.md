# A tail without a token outlasted its tenant's deletion, and sent the next owner's lines

**Found by** a developer (a model), searching for other requests that outlast their authorization.

**How it showed.** With `--auth=header`, an idle tail stayed open across `tenant delete` and `resume`, and sent the next line.

**Cause.** Its checks saw only the current state, and the whole deletion could fall between two of them.

**Fix.** The check before each message also compares the tenant's last deletion with that at the start of the tail.

**Cost.** None.

**Test.** `TestRequestIsAuthorizedAgainAfterItsBody`.
