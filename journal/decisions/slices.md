# Replicas encode their own records

A large tenant's records are published in slices: the first-ranked available replica sorts 32 MiB of them, asks the tenant's tables which entries are
new, encodes them once, and has the owner commit them. This is behind `--experimental-slices`; rounds are still the default.

## Problem

Every fallback of a round costs more than the round. In an overload with a killed node, a line of `7bdf6f3e` took 141 µs and 3,770 bytes of bucket traffic to
store 260, and at 4.2M lines/s publishing fell to 1.3M. A prototype in which replicas encoded their own records took 71 µs and 284 bytes in the same overload.
