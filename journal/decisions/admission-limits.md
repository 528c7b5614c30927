# Two limits of admission

**Found by** the developers (models), and listed as K48 and K56. Both are still open.

**K56: each side of a split network admits the full rate.** A side cannot tell whether the other one is admitting, or is dead. If
it is dead, the tenant may send its whole 10x to this side, and P4 forbids a refusal. So one of the two halves of P4 has to give
way, and accepting too much loses nothing. Expected failure: `TestSidesOfASplitNetworkShareOneRate`.

**K48: an overloaded node refuses a burst before 10x.** An acknowledgement needs two synced copies, so a cluster cannot acknowledge
more than its CPUs and disks take, and its memory is bounded. The remaining choice is whom to refuse, and that is the bursting
tenant. `TestOverloadRefusesOnlyTheExcessAndEndsWithinThirtySeconds` checks [what must hold even then](overload-by-a-burst.md).
