# Sizes with a decimal fraction were one byte short

**Found by** two independent testers (models).

**How it showed.** `size >= 8200KB` dropped `size=8.2MB`.

**Cause.** The library multiplies floats and truncates. It also drops every comma, so `1,5MB` was 15 MB.

**Fix.** `model.ParseByteSize` multiplies exactly, and refuses a comma that does not separate thousands. Queries, tenant limits
and flags all use it.

**Tests.** `TestByteSizesAreExact`, and two cases of `TestStageCases`.
