package memory

import (
	"slices"
	"testing"
)

func TestRestartPassesThroughANestedTaskAndIsLimitedToMaxBytes(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		var outerSizes []int64
		err := manager.RunWithRestart(t.Context(), Request{Class: LogResult, Bytes: 1}, func(outer *Reservation) error {
			return manager.RunWithRestart(t.Context(), Request{Class: LocalScan}, func(*Reservation) error {
				if outerSizes = append(outerSizes, outer.GetBytes()); len(outerSizes) == 1 {
					return outer.NewRestartError(manager.GetBudgetBytes(), 0)
				}
				return nil
			})
		})
		if expected := []int64{1, manager.GetMaxBytes(LogResult)}; err != nil || !slices.Equal(outerSizes, expected) {
			t.Errorf("expected attempts with %v bytes, actual %v and error %v", expected, outerSizes, err)
		}
	})
}
