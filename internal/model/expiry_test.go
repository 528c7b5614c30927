package model

import "testing"

// The origin is part of the stored format.
func TestExemptFromExpiry(t *testing.T) {
	for arrival, expectedLastArrival := range map[int64]int64{1: 2, 7: 7} {
		entry := Entry{Arrival: arrival, Origin: 1}
		entry.ExemptFromExpiry(2)
		if entry.Origin != 0x3C6EF372FE94F82B || entry.Arrival != arrival || entry.GetLastArrival() != expectedLastArrival {
			t.Errorf("the entry with the arrival %d has become %+v, expected the last arrival %d", arrival, entry, expectedLastArrival)
		}
	}
}
