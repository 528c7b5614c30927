# A label filter rounded a long value if its literal was short

**Found by** an independent tester (a model), on clients: `time > 1700000000.5` omitted `time=1700000000.500000100`, and `==` returned it.

**Cause.** Only the length of the literal decided whether equal floats were compared again exactly.

**Fix.** The length of the value decides too. The columnar paths read only numbers of up to 15 digits as floats, and pass longer ones to this code.
A value that is too small for a float still equals 0.

**Cost.** An exact parse of each value of over 15 bytes that rounds to the literal. `0.10000000000000001` no longer equals `0.1`.

**Test.** `TestStageCases`, of which four new cases failed without the fix.
