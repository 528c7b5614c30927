# `ringlog query` failed when a page was too large for the node or the link

**Found by** three independent testers (models), on clients and on answers.

**How it showed.** `--limit 0` printed 499 lines and then failed: with 400 if later lines were longer than the first, and after two
minutes on a link of 1 Mbit/s.

**Cause.** A page was sized only from the mean line length of the page before it, and a failure was final.

**Fix.** A page is also sized by the transfer time of the page before it. After a refusal for its size, a cut response, a transfer of
over 30 seconds, or a 504 for more than 500 entries, a quarter of it is requested. The size then recovers by a quarter with each page.

**Tests.** `TestPageThatIsTooLargeIsRequestedInParts`, `TestPagesFitASlowLink`.

**Cost.** None without such a failure.
