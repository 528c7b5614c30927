# Template arithmetic gave wrong numbers silently

An independent tester (a model), on histories, got 4.0999999999999995e+06 from `round 4127647 -5`, and -2 from `mul 9223372036854775807 2`.

**Cause.** `round` divided by an inexact power of ten, and the integer functions wrapped. So did `unixEpochNanos` after the year 2262, and
`round` gave NaN or an infinity if the scaled value overflowed.

**Fix.** `round` parses its decimal result. An integer result beyond 64 bits is a `TemplateFormatErr`, as such an operand was. Unix times have all their digits.
`addf "nan" 1` stays NaN, since `divf` can write that text to a label; the manual now says so.

**Cost.** A few allocations for each call. **Test.** `TestStageCases`.
