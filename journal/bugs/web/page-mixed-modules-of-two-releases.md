# The page did not start behind a balancer during an upgrade

**Found by** an independent tester (a model), on clients. With two upgraded nodes and one of `b4d8a7ee` behind a round-robin HAProxy, 9 of 10 loads showed only the header.

**Cause.** The modules have the same URLs in every release, so one load mixed them.

**Fix.** The response of `/` holds all modules and the style sheet ([decision](../../decisions/finding-a-burst.md)). That cannot help a page that an earlier release has served.

**Test.** `TestPageLoadsTheScriptsOfItsOwnRelease`. Once, Chromium also searched through a proxy that sent every request but the first to `c5c249a5`.
