# Some error lines got another `detected_level`

**Found by** an independent tester (a model), on clients.

**How it showed.** GELF with `"level":3` was `unknown` if `short_message` began after byte 256.
`{"job":{"level":"debug"},"level":50}` was `debug`. A stream label `detected_level="ERROR"` was `unknown` on the web page, and `|
detected_level="error"` missed its lines.

**Cause.** GELF was recognized in the first 256 bytes. Nested names and top-level numbers shared one fallback. A stream label
hides the metadata of its name.

**Fix.** The whole line is searched once, if a number is a syslog severity. A top-level number precedes nested fields. The page
reads a level in any case. The filter has [a fix of its own](stream-label-hid-the-level.md).

**Tests.** `TestLevelsOfRealFormats`, and the browser test "a stream label gives the level of its lines".

**Cost.** Stored entries keep their level. Such a line can be stored twice if it has the metadata `detected_level` and is resent
across the upgrade.
