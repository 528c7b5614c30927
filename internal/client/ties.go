package client

import (
	"context"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
)

// maxTieRestartCount bounds how often the entries of one timestamp are read again because a push added to them.
const maxTieRestartCount = 20

// readTies yields the entries of query, whose range is one timestamp, beginning with its full first page. It returns
// false if yield did, or with an error.
//
// Such pages are addressed by Query.Skip. A concurrent push can only move entries to later positions, so a page may
// repeat entries but omits none. While no page has an entry equal to one of an earlier page, nothing was repeated.
// After that, a repetition cannot be told from an identical line, so the entries are counted and read again, and a page
// is used only if the count is unchanged after it. Entries that were yielded before are left out.
func (f *pageFetcher) readTies(ctx context.Context, query Query, page []Entry, yield func([]Entry) bool) (bool, error) {
	seed, limit := maphash.MakeSeed(), query.Limit
	yieldedCounts, readCounts := map[uint64]int{}, map[uint64]int{}
	// totalCount is 0 until the entries are counted.
	var totalCount, yieldedCount, restartCount int
	for isFull := true; ; {
		hashes := make([]uint64, len(page))
		for index, entry := range page {
			hashes[index] = maphash.Comparable(seed, [...]string{entry.Labels.String(), entry.Line, string(entry.Fields)})
		}
		previousCount := totalCount
		if totalCount > 0 || slices.ContainsFunc(hashes, func(hash uint64) bool { return readCounts[hash] > 0 }) {
			var err error
			if totalCount, err = f.client.countEntries(ctx, query, max(totalCount, query.Skip+len(page))); err != nil {
				return false, err
			}
		}
		if totalCount != previousCount {
			if restartCount++; restartCount > maxTieRestartCount {
				return false, fmt.Errorf("lines with the timestamp %s keep arriving; repeat the query when they have stopped", formatTimestamp(query.Start))
			}
			query.Skip = 0
			clear(readCounts)
		} else {
			var newEntries []Entry
			for index, hash := range hashes {
				if readCounts[hash]++; readCounts[hash] > yieldedCounts[hash] {
					yieldedCounts[hash]++
					newEntries = append(newEntries, page[index])
				}
			}
			if shouldContinue := yield(newEntries); !shouldContinue || !isFull {
				return shouldContinue, nil
			}
			query.Skip, yieldedCount = query.Skip+len(page), yieldedCount+len(newEntries)
		}
		query.Limit = limit - min(query.Skip, yieldedCount)
		result, isResultFull, err := f.fetchPage(ctx, query)
		if err != nil {
			return false, err
		}
		page, isFull = result.Entries, isResultFull
	}
}

// countEntries returns the number of entries of query, which has at least minCount, by exponential search.
func (c *Client) countEntries(ctx context.Context, query Query, minCount int) (int, error) {
	query.Limit = 1
	for maxCount, stride := math.MaxInt, 0; minCount < maxCount; {
		query.Skip = minCount + min(stride, (maxCount-minCount)/2)
		result, err := c.QueryRange(ctx, query)
		switch {
		case err != nil:
			return 0, err
		case len(result.Entries) == 0:
			maxCount = query.Skip
		default:
			// A server refuses a skip that is more than MaxPageSize beyond the entries.
			minCount, stride = query.Skip+1, min(max(2*stride, 1), MaxPageSize)
		}
	}
	return minCount, nil
}
