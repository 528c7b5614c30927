package api

import (
	"context"
	"math"
	"net/url"
	"testing"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/status"
)

func TestParseTime(t *testing.T) {
	for text, expected := range map[string]int64{
		"1700000000123456789":            1700000000123456789,
		"1700000000":                     1700000000000000000,
		"17000000001":                    17000000001,
		"1700000000.123456789":           1700000000123456789,
		"1700000000.5":                   1700000000500000000,
		"0":                              0,
		"-1.5":                           -1500000000,
		"9999999999":                     math.MaxInt64,
		"2023-11-14T22:13:20.000000001Z": 1700000000000000001,
		"2023-11-14T23:13:20+01:00":      1700000000000000000,
		"2023-11-14T23:13:20 01:00":      1700000000000000000,
		"0001-01-01T00:00:00Z":           -math.MaxInt64,
	} {
		if actual, err := parseTime(text); err != nil || actual != expected {
			t.Errorf("%s: expected %d, actual %d with error %v", text, expected, actual, err)
		}
	}
	for _, text := range []string{"now", "1e9", "1.2.3", "2023-11-14", "-"} {
		if _, err := parseTime(text); err == nil {
			t.Errorf("%s: expected an error", text)
		}
	}
}

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"15": 15 * time.Second, "0.001": time.Millisecond, "2000ms": 2 * time.Second, "1h30m": 90 * time.Minute, "1w": 168 * time.Hour, "0s": 0,
	} {
		if actual, err := parseDuration(text); err != nil || actual != expected {
			t.Errorf("%s: expected %s, actual %s with error %v", text, expected, actual, err)
		}
	}
	for _, text := range []string{"-1", "-1s", "NaN", "Inf", "1e30", "1000y", "1 hour"} {
		if _, err := parseDuration(text); err == nil {
			t.Errorf("%s: expected an error", text)
		}
	}
}

func TestRangeDefaults(t *testing.T) {
	const now = 10_000
	for query, expectedSeconds := range map[string][2]int64{
		"":                   {now - 3600, now},
		"start=&end=&since=": {now - 3600, now},
		"since=10s":          {now - 10, now},
		"end=5000":           {5000 - 3600, 5000},
		"end=20000":          {now - 3600, 20000},
		"start=7&since=10s":  {7, now},
	} {
		values, _ := url.ParseQuery(query)
		reader := &parameters{ctx: t.Context(), values: values, now: now * 1e9, clock: fixedClock{now: time.Unix(now, 0)}}
		if start, end := reader.getRange(time.Hour); reader.err != nil || start != expectedSeconds[0]*1e9 || end != expectedSeconds[1]*1e9 {
			t.Errorf("%q: expected %v seconds, actual %d to %d with error %v", query, expectedSeconds, start, end, reader.err)
		}
	}
}

type fixedClock struct {
	clock.Source
	now time.Time
	err error
}

func (c fixedClock) GetUndisputedTime(context.Context) (time.Time, error) { return c.now, c.err }

func TestDisputedTimeFailsOnlyADefaultEnd(t *testing.T) {
	for query, isRefused := range map[string]bool{"": true, "since=1h": true, "start=1": true, "end=2": false, "start=1&end=2": false} {
		values, _ := url.ParseQuery(query)
		disputed := fixedClock{err: status.Errorf(status.Unavailable, "the current time is disputed")}
		p := &parameters{ctx: t.Context(), values: values, now: time.Now().UnixNano(), clock: disputed}
		p.getRange(time.Hour)
		if (p.err != nil) != isRefused || isRefused && status.GetCode(p.err) != status.Unavailable {
			t.Errorf("%q: expected a refusal: %t, actual error %v", query, isRefused, p.err)
		}
	}
}
