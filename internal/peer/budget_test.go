package peer

import "testing"

func TestOneSlowTargetAmongManyIsAlwaysHedged(t *testing.T) {
	table := NewTable(func(int) Condition { return Healthy })
	for index := range 10 * maxSavedHedges {
		for target := range callsPerHedge {
			table.recordSuccess(target)
		}
		if !table.trySpendHedge() {
			t.Fatalf("hedge %d was refused", index)
		}
	}
}
