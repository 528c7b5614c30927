package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
)

// QueryPages yields the answer to a log query in pages of at most maxPageSize entries, and stops after the first error.
// Within and across pages, entries are in the direction of the query, with no gap and no repetition. A query.Limit
// of 0 means no limit.
//
// A full page may hold only some of the entries with its last timestamp, so those are left to the next request,
// which begins at that timestamp. If the whole page has one timestamp, it is requested again if it can be much larger,
// since only one answer is consistent beside pushes. Otherwise readTies continues it.
func (c *Client) QueryPages(ctx context.Context, query Query, maxPageSize int) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		query := query
		query.Limit = cmp.Or(query.Limit, math.MaxInt)
		yieldEntries := func(entries []Entry) bool {
			entries = entries[:min(len(entries), query.Limit)]
			query.Limit -= len(entries)
			return yield(Result{Entries: entries}, nil) && query.Limit > 0
		}
		fetcher := pageFetcher{client: c, nextSize: firstPageSize, sizeLimit: maxPageSize, maxSize: maxPageSize}
		for shouldContinue := true; shouldContinue; {
			page, isFull, err := fetcher.fetchPage(ctx, query)
			if count := len(page.Entries); isFull && count < query.Limit && page.Entries[0].Timestamp == page.Entries[count-1].Timestamp &&
				min(fetcher.nextSize, fetcher.sizeLimit) >= min(2*count, query.Limit) {
				page, isFull, err = fetcher.fetchPage(ctx, query)
			}
			if !isFull || len(page.Entries) >= query.Limit {
				yield(page, err)
				return
			}
			lastTimestamp := page.Entries[len(page.Entries)-1].Timestamp
			ties := query
			ties.Start, ties.End = lastTimestamp, lastTimestamp+1
			if index := slices.IndexFunc(page.Entries, func(e Entry) bool { return e.Timestamp == lastTimestamp }); index > 0 {
				query.resumeAt(ties.Start, ties.End)
				shouldContinue = yieldEntries(page.Entries[:index])
				continue
			}
			if shouldContinue, err = fetcher.readTies(ctx, ties, page.Entries, yieldEntries); err != nil {
				yield(Result{}, err)
			}
			query.resumeAt(ties.End, ties.Start)
			shouldContinue = shouldContinue && query.Start < query.End
		}
	}
}

// resumeAt sets the bound at which q begins: Start if it is forward, and End otherwise.
func (q *Query) resumeAt(start, end int64) {
	if q.Forward {
		q.Start = start
	} else {
		q.End = end
	}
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
