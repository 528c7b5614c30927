# `rebind` of a copy left the original usable

**Found by** the developers, and shown on real processes by an independent tester (a model).

**How it showed.** After `rebind --confirm` of a copy, nodes with the old URL acknowledged lines that the copy never got. An older copy answered with
10 of 20 lines.

**Cause.** The command never contacted the recorded locations, so only its warning kept an operator from using it as a move.

**Fix.** It reads the identity at each recorded location. If that is the same, and a probe object shows another bucket, it refuses and names `admin
move`.

**Cost.** An original that does not answer, or refuses the copy's credentials, still cannot be compared or marked. Without it, nothing shows what a
copy lacks.

**Test.** `TestRebindOfACopyNeedsALostOriginalAndAConfirmation`.
