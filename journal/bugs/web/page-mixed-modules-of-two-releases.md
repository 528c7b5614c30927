# The page did not start behind a balancer during an upgrade (open)

**Found by** an independent tester (a model), on clients. With two upgraded nodes and one of `b4d8a7ee` behind a round-robin HAProxy, 9 of 10 loads showed only the header.

**Cause.** The modules have the same URLs in every release, so one load mixed them.

**Lead.** The response of `/` could hold all scripts. That needs a bundling step, and cannot help a page that `b4d8a7ee` has served. It was not attempted.

**Test.** `TestPageLoadsTheScriptsOfItsOwnRelease` is expected to fail. It checks the cause, and runs no browser.
