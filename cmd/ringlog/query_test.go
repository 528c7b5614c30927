package main

import (
	"math"
	"testing"
	"time"
)

func TestQueryTimeRange(t *testing.T) {
	now := time.Date(2027, 1, 7, 12, 0, 0, 0, time.FixedZone("", 2*60*60))
	before := func(duration time.Duration) int64 { return now.Add(-duration).UnixNano() }
	cases := []struct {
		since, from, to            string
		expectedStart, expectedEnd int64
	}{
		{"1h", "", "", before(time.Hour), before(0)},
		{"2d", "", "30m", before(48*time.Hour + 30*time.Minute), before(30 * time.Minute)},
		{"1h", "2027-01-07", "2027-01-07 11:15", before(12 * time.Hour), before(45 * time.Minute)},
		{"1h", "2027-01-07T09:59:59.999999999Z", "", before(1), before(0)},
		{"1h", "0001-01-01", "9999-01-01", 0, math.MaxInt64},
	}
	for _, c := range cases {
		flags := queryFlags{rangeFlags: rangeFlags{c.since, c.from, c.to}, direction: "forward"}
		actual, err := flags.buildQuery("{}", now)
		if err != nil || actual.Start != c.expectedStart || actual.End != c.expectedEnd {
			t.Errorf("%+v gives %d to %d, error %v", c, actual.Start, actual.End, err)
		}
	}
}
