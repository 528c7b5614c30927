# A backward query for a few lines got 400 after a client resent a push

**Found by** an independent tester (a model), who checked the paging of large results.

**How it showed.** Three timestamps had 25 MB of lines each, and a client had resent some of them. On a node of 256 MiB, a query
with `interval` or `skip` and a limit below 10 got "the result needs more than 38 MiB".

**Cause.** A search fills a page slightly beyond the result limit, to learn that it is full. After a resend, a merge orders
the page's last timestamp. That merge counted all its entries as the result, although the query would omit most of them.

**Fix.** For a page, the merge counts its entries as working memory, and stops at the size of the page.

**Test.** `TestSmallResultIsReturnedAfterAResendOfLargeTies`.

**Cost.** None.
