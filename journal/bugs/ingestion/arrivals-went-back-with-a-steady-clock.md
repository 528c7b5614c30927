# Arrivals went back although the clock had not

**Found by** an independent reviewer (a model), on tests: `TestNextArrivalStrictlyIncreases` failed with `-count=300`.

**Cause.** `NextArrival` adds a microsecond for each call within one. It took a lead of one second over the clock for a backward correction, and started again. A node would need
a million pushes a second.

**Fix.** It compares the clock with its own earlier readings, under a mutex instead of a compare-and-swap.

**Test.** `TestNextArrivalStrictlyIncreases` now makes two million calls with one reading.
