// Package memorytest provides memory managers and measurements of the heap for tests.
package memorytest

import (
	"testing"

	"ringlog/internal/memory"
)

// MinLimitBytes is the memory limit of the smallest node.
const MinLimitBytes = 256 << 20

// NewManager returns a manager that is closed at the end of the test.
func NewManager(t testing.TB, limitBytes int64) *memory.Manager {
	manager := memory.NewManager(limitBytes)
	t.Cleanup(manager.Close)
	return manager
}

// ExhaustClass reserves all that tenant can get of class.
func ExhaustClass(manager *memory.Manager, class memory.Class, tenant string) *memory.Reservation {
	reservation := manager.NewReservation(class, tenant)
	for step := manager.GetBudgetBytes(); step > 0; {
		if !reservation.TryGrow(reservation.GetBytes() + step) {
			step /= 2
		}
	}
	return reservation
}
