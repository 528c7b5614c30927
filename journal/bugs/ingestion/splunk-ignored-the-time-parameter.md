# Splunk HEC ignored the parameter `time`

**Found by** an independent tester (a model), on clients.

**How it showed.** Lines sent to `/raw?time=T` got Success and the arrival time. So did events without a time on `/event`.

**Cause.** Only `host`, `source`, `sourcetype` and `index` were read from the URL.

**Fix.** `time` is the timestamp of the events that have none, and an invalid one gets 400. Splunk stops reading times from an event when the URL
has one. Here the event's own time fields still win, since their entries would otherwise get another identity in a resend across the upgrade.

The other parameters need no change. `channel` serves indexer acknowledgement, a `token` in the URL gets 401, and `auto_extract_timestamp` selects the
parsing of times in text, which no input does. The manual now says so.

**Cost.** Until `finalize-upgrade`, the receiving node processes such a push itself, since a node of the previous release would ignore the time.

**Test.** `TestSplunkTimeParameterAppliesToEventsWithoutATime`.
