package peer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyFewTargetsAreEjectedAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(func(string) Condition { return Healthy })
		requireConditions := func(first, second Condition) {
			t.Helper()
			if actual := [2]Condition{table.GetCondition("first"), table.GetCondition("second")}; actual != [2]Condition{first, second} {
				t.Fatalf("expected the conditions %d and %d, actual %v", first, second, actual)
			}
		}
		for _, expected := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second, 20 * time.Second} {
			for _, target := range []string{"first", "first", "second"} {
				table.Eject(target, 3)
			}
			time.Sleep(expected - time.Nanosecond)
			requireConditions(Avoided, Healthy)
			time.Sleep(time.Nanosecond)
			if requireConditions(Healthy, Healthy); !table.copyState("first").wasEjected(time.Now()) {
				t.Fatalf("the hedges of the target need a budget after %s", expected)
			}
		}
		time.Sleep(ejectionRetention)
		table.Eject("second", 3)
		if requireConditions(Healthy, Avoided); table.copyState("first").wasEjected(time.Now()) {
			t.Error("the hedges of the first target still need no budget")
		}
	})
}
