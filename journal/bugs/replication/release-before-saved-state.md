# An aborted record was released before the state was saved

Seed 6013 of `TestRandomFaultsWithPacks` left a placeholder on two replicas. A replica with read errors dropped an unacknowledged record that both peers
had aborted, and released it from the WAL at once. It exited before its slow disk had saved `State.Damaged` without the record. After the restart,
`restoreDamage` found a header without a payload and made a placeholder. A peer that was catching up copied it. Neither could then abort it, so
queries that needed it would fail until an operator abandoned it. No acknowledged line was lost.

An aborted record now leaves the listings at once, but stays in the WAL until a state without it is saved, as a published record does.
Two alternatives were rejected without a trial. Omitting the placeholder is unsafe, because a restart cannot distinguish a released record from one that
the WAL has lost. A loss report in `restoreDamage` would satisfy the checker, but still need the operator.

`TestRestartBeforeADropIsSavedCreatesNoPlaceholder` fails without the change. If the record is corrupt and a peer loses its disk in the same interval, the
documented case of a corrupt record beside a lost disk remains.
