package api

import (
	"math"
	"net/url"
	"testing"

	"ringlog/internal/status"
)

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

func FuzzDeletionParameters(f *testing.F) {
	for _, text := range []string{`query={a="b"}|="c"&start=0`, `query={a="b"}&start=1.5&end=2023-11-14T22:13:20Z`, `query={a="\xff"}&start=0&end=`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		values, _ := url.ParseQuery(text)
		parsed := &parameters{values: values, now: 1_800_000_000e9, isTimeFixed: true, ctx: t.Context()}
		deletion := parsed.getDeletion()
		if parsed.err != nil {
			if status.GetCode(parsed.err) != status.InvalidArgument {
				t.Fatalf("error %v, expected InvalidArgument", parsed.err)
			}
			return
		}
		// The listed request is the same request.
		listed := url.Values{"query": {deletion.Query}, "start": {formatSeconds(max(deletion.TimeRange.Min, -math.MaxInt64)).String()}, "end": {formatSeconds(deletion.TimeRange.Max).String()}}
		parsed.values = listed
		if actual := parsed.getDeletion(); parsed.err != nil || actual.Query != deletion.Query || actual.TimeRange != deletion.TimeRange {
			t.Fatalf("%+v is listed as %v, which gives %+v and the error %v", deletion, listed, actual, parsed.err)
		}
	})
}
