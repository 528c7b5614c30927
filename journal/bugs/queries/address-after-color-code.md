# `ip()` cut an IPv6 address that followed a color code

**Found by** an independent tester (a model), on public bug reports.

**How it showed.** `ESC[31m2001:db8::7` matched `db8::7` and not `2001:db8::/32`.

**Cause.** After a letter, the first group counts as the end of a word, as in `source:2001:db8::1`.

**Fix.** The final letter of a color code, or of an escaped line break or tab, does not count.

**Tests.** Three cases of `TestStageCases`.
