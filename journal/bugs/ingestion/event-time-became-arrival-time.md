# An event's time silently became the arrival time

**Found by** two independent testers (models), on clients and from public reports. An object, an array or 0 in `@timestamp` or `time_field`, and
`20270109T224042Z` in `timestamp`, got 204 and the arrival time. Each resend was another line.

**Cause.** The decoder skipped objects and arrays, 0 was its mark for a missing time, and it read only the extended calendar format of ISO 8601.

**Fix.** Every value but `null` in a field that must be a time is read or rejects the event, including the empty string. The basic format, ordinal and week dates,
fractions of hours and minutes, and 24:00 are read. OTLP JSON reads these forms in place of an integer too.

**Cost.** Events with such values, which were stored, now get 400.

**Tests.** `TestUnreadableTimeRejectsTheEvent`, `TestEventTimes`, `TestOTLPRecordKeepsATimeThatIsNoInteger`.
