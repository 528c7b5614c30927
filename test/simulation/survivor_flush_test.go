package simulation

import "testing"

// On three nodes, no ring change drains the partition.
func TestSurvivorFlushesItsOnlyCopies(t *testing.T) {
	s := newTrap(t, 3)
	s.killNodes(s.c)
	s.formPair()
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.b)
	s.require("A has flushed", s.runUntil(failoverTimeout, func() bool { return s.entries[0].isUploaded }))
	s.runQuery()
}
