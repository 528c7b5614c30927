package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"ringlog/internal/status"
)

// QueryPages yields the answer to a log query in pages of at most maxPageSize entries, and stops after the first error.
// Within and across pages, entries are in the direction of the query, with no gap and no repetition. A query.Limit
// of 0 means no limit.
//
// A cursor within a timestamp can get 409, and one that rewinds to the start of its timestamp cannot. So the entries with the last
// timestamp of a full page are left to the next request, unless the page has no others.
func (c *Client) QueryPages(ctx context.Context, query Query, maxPageSize int) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		query, remainingCount := query, cmp.Or(query.Limit, math.MaxInt)
		fetcher := pageFetcher{client: c, nextSize: firstPageSize, sizeLimit: maxPageSize, maxSize: maxPageSize}
		var ties yieldedTies
		for {
			query.Limit = min(remainingCount, math.MaxInt-ties.repeatCount) + ties.repeatCount
			page, err := fetcher.fetchWholeTimestamp(ctx, query)
			if status.GetCode(err) == status.Conflict && query.Cursor != "" && !query.Rewind {
				if err = ties.restart(); err == nil {
					query.Rewind = true
					continue
				}
			}
			if err != nil || page.IsMetric {
				yield(page, err)
				return
			}
			entries := page.Entries
			query.Cursor, query.Rewind = page.Cursor, false
			if index := findLastTimestamp(entries); index > 0 && page.Cursor != "" && len(entries) < query.Limit {
				entries, query.Rewind = entries[:index], true
			}
			entries, isReordered := ties.removeRepeats(entries)
			entries = entries[:min(len(entries), remainingCount)]
			remainingCount -= len(entries)
			isLast := page.Cursor == "" || remainingCount == 0
			if !isLast && !query.Rewind {
				ties.addEntries(entries)
			}
			if !yield(Result{Entries: entries, IsReordered: isReordered}, nil) || isLast {
				return
			}
		}
	}
}

// fetchWholeTimestamp is fetchPage that repeats the request if a full page has one timestamp and can be much larger.
func (f *pageFetcher) fetchWholeTimestamp(ctx context.Context, query Query) (Result, error) {
	page, err := f.fetchPage(ctx, query)
	if count := len(page.Entries); page.Cursor != "" && count < query.Limit && findLastTimestamp(page.Entries) == 0 &&
		min(f.nextSize, f.sizeLimit) >= min(2*count, query.Limit) {
		return f.fetchPage(ctx, query)
	}
	return page, err
}

// findLastTimestamp returns the index of the first of the sorted entries with the last timestamp, or -1 if there is none.
func findLastTimestamp(entries []Entry) int {
	return slices.IndexFunc(entries, func(entry Entry) bool { return entry.Timestamp == entries[len(entries)-1].Timestamp })
}

// sortEntries orders entries by timestamp, and keeps the order of each stream's equal timestamps.
func sortEntries(entries []Entry, forward bool) {
	sign := 1
	if !forward {
		sign = -1
	}
	if slices.IsSortedFunc(entries, func(a, b Entry) int { return sign * cmp.Compare(a.Timestamp, b.Timestamp) }) {
		return
	}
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
