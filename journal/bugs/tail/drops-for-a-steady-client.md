# A tail dropped half of a push for a steady client

An independent tester (a model), on clients, pushed 30 MB to a tail whose client read each MiB in 0.4 s. It dropped 11,000 to 18,000 of 30,000 lines.

**Cause.** The limit of 2 s applied to the sum of a poll's waits, and not to each.

**Fix.** Each wait may take 2 s, as it already could while a tail caught up.

**Cost.** A client that stays slower than the pushes falls behind and is closed after a minute, where it got drop reports before.

**Test.** `TestLargePushIsSentWholeToASteadyClient`.
