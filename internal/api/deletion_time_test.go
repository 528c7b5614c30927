package api

import "testing"

func TestDeletionTimesInOtherUnitsAreRefused(t *testing.T) {
	for _, text := range []string{"1700000000000", "1700000000000000"} {
		if actual, err := parseDeletionTime(text); err == nil {
			t.Errorf("%s: expected an error, actual %d", text, actual)
		}
	}
	const expected = 1_700_000_000e9
	for _, text := range []string{"1700000000", "1700000000.000", "1700000000000000000", "2023-11-14T22:13:20Z"} {
		if actual, err := parseDeletionTime(text); err != nil || actual != expected {
			t.Errorf("%s: expected %d, actual %d and error %v", text, int64(expected), actual, err)
		}
	}
}
