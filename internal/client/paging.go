package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
)

// MaxPageSize is the largest limit that a server accepts.
const MaxPageSize = 50_000

const (
	// firstPageSize is small, since the length of the lines is not known yet.
	firstPageSize = 500
	// pageBytes is the intended size of a later page: large enough for few requests, and small enough for a node
	// with little memory.
	pageBytes = 16 << 20
)

// QueryPages yields the answer to query in pages of at most maxPageSize entries, and stops after the first error.
// Within and across pages, entries are in the direction of the query, with no gap and no repetition. A query.Limit
// of 0 means no limit. The answer to a metric query is one page.
//
// A full page may hold only some of the entries with its last timestamp, so those are left to the next request,
// which begins at that timestamp. If the whole page has one timestamp, the next request skips the page instead.
func (c *Client) QueryPages(ctx context.Context, query Query, maxPageSize int) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		query, remaining := query, cmp.Or(query.Limit, math.MaxInt)
		for pageSize := firstPageSize; ; {
			query.Limit = min(pageSize, maxPageSize, remaining)
			page, err := c.QueryRange(ctx, query)
			sortEntries(page.Entries, query.Forward)
			if len(page.Entries) < query.Limit || len(page.Entries) >= remaining {
				yield(page, err)
				return
			}
			pageSize = choosePageSize(page.Entries)
			page.Entries = advanceQuery(&query, page.Entries)
			remaining -= len(page.Entries)
			if !yield(page, nil) {
				return
			}
		}
	}
}

// choosePageSize returns the number of entries like those of the non-empty page that take pageBytes.
func choosePageSize(page []Entry) int {
	byteCount := 0
	for _, entry := range page {
		byteCount += entryOverheadBytes + len(entry.Line) + len(entry.Fields)
	}
	return max(1, pageBytes/(byteCount/len(page)))
}

// sortEntries orders entries by timestamp, and keeps the order of each stream's equal timestamps.
func sortEntries(entries []Entry, forward bool) {
	type sortKey struct {
		rank  int64
		index int
	}
	keys := make([]sortKey, len(entries))
	for index := range entries {
		keys[index] = sortKey{entries[index].Timestamp, index}
		if !forward {
			keys[index].rank = ^keys[index].rank
		}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.rank == b.rank {
			return a.index - b.index
		}
		return cmp.Compare(a.rank, b.rank)
	})
	unsorted := slices.Clone(entries)
	for index, key := range keys {
		entries[index] = unsorted[key.index]
	}
}

// advanceQuery changes query to select what follows a prefix of the full, sorted page, and returns that prefix.
func advanceQuery(query *Query, page []Entry) []Entry {
	lastTimestamp := page[len(page)-1].Timestamp
	if query.Forward && query.Start != lastTimestamp {
		query.Start, query.Skip = lastTimestamp, 0
	} else if !query.Forward && query.End != lastTimestamp+1 {
		query.End, query.Skip = lastTimestamp+1, 0
	}
	if index := slices.IndexFunc(page, func(e Entry) bool { return e.Timestamp == lastTimestamp }); index > 0 {
		return page[:index]
	}
	query.Skip += len(page)
	return page
}
