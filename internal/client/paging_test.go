package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"ringlog/internal/slowtest"
)

func TestQueryPagesHaveNoGapOrRepetition(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		entries := make([]Entry, random.IntN(60))
		timestampCount := 1 + random.Int64N(20)
		for index := range entries {
			entries[index] = Entry{Labels: newStreamLabels(strconv.Itoa(random.IntN(3))),
				Timestamp: random.Int64N(timestampCount), Line: strconv.Itoa(index)}
		}
		sortEntries(entries, true)
		client := newTestClient(t, RetryPolicy{}, newLogQueryHandler(entries))
		query := Query{End: timestampCount, Forward: random.IntN(2) == 0, Limit: random.IntN(2) * random.IntN(70)}
		pageSize := 1 + random.IntN(12)

		var actual []Entry
		for page, err := range client.QueryPages(t.Context(), query, pageSize) {
			if err != nil {
				t.Fatal(err)
			}
			actual = append(actual, page.Entries...)
		}

		expected := slices.Clone(entries)
		if !query.Forward {
			slices.Reverse(expected)
		}
		expected = expected[:min(len(expected), cmp.Or(query.Limit, len(expected)))]
		if !slices.EqualFunc(actual, expected, func(a, b Entry) bool { return a.Timestamp == b.Timestamp }) {
			t.Fatalf("%+v in pages of %d: timestamps differ:\nactual   %v\nexpected %v", query, pageSize, actual, expected)
		}
		// The order of equal timestamps is defined only within a stream.
		for _, list := range [][]Entry{actual, expected} {
			slices.SortStableFunc(list, func(a, b Entry) int { return cmp.Compare(a.Labels[0].Value, b.Labels[0].Value) })
		}
		if !slices.EqualFunc(actual, expected, func(a, b Entry) bool { return a.Line == b.Line }) {
			t.Fatalf("%+v in pages of %d: lines differ:\nactual   %v\nexpected %v", query, pageSize, actual, expected)
		}
	}
}
