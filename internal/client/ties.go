package client

import (
	"context"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
)

// maxTieRestartCount bounds how often the entries of one timestamp are read again because they have changed.
const maxTieRestartCount = 20

// readTies yields the entries of query, whose range is one timestamp, beginning with its full first page. It returns
// false if yield did, or with an error.
//
// Such pages are addressed by Query.Skip. A concurrent push moves entries to later positions, and a failed push that leaves the
// answer to earlier ones. So the pages overlap by one entry, and are read again if one has no entry of an earlier page.
// Once a page has any other, a repetition cannot be told from an identical line, so the entries are counted and read again, and a page
// is used only if the count is unchanged after it. Entries that were yielded before are left out.
func (f *pageFetcher) readTies(ctx context.Context, query Query, page []Entry, yield func([]Entry) bool) (bool, error) {
	seed, limit, isComparable := maphash.MakeSeed(), query.Limit, !query.ReadsClock
	yieldedCounts, readCounts := map[uint64]int{}, map[uint64]int{}
	// totalCount is 0 until the entries are counted.
	var totalCount, yieldedCount, restartCount, overlapCount int
	// lastHashes holds the last entry of each stream of the previous page. One of those is the overlap.
	lastHashes := map[string]uint64{}
	for isFull := true; ; {
		hashes := make([]uint64, len(page))
		var knownCount, knownIndex int
		for index, entry := range page {
			hashes[index] = maphash.Comparable(seed, [...]string{entry.Labels.String(), entry.Line, string(entry.Fields)})
			if isComparable && readCounts[hashes[index]] > 0 {
				knownCount, knownIndex = knownCount+1, index
			}
		}
		hasOverlap := overlapCount > 0 && knownCount == 1 && lastHashes[page[knownIndex].Labels.String()] == hashes[knownIndex]
		if hasOverlap {
			page, hashes = slices.Delete(page, knownIndex, knownIndex+1), slices.Delete(hashes, knownIndex, knownIndex+1)
		}
		previousCount := totalCount
		if totalCount > 0 || knownCount > 0 && !hasOverlap {
			var err error
			if totalCount, err = f.client.recountEntries(ctx, query, max(totalCount, query.Skip+len(page))); err != nil {
				return false, err
			}
		}
		if totalCount != previousCount || knownCount < overlapCount {
			if restartCount++; restartCount > maxTieRestartCount {
				return false, fmt.Errorf("lines with the timestamp %s keep arriving; repeat the query when they have stopped", formatTimestamp(query.Start))
			}
			query.Skip = 0
			clear(readCounts)
		} else {
			var newEntries []Entry
			clear(lastHashes)
			for index, hash := range hashes {
				lastHashes[page[index].Labels.String()] = hash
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
		// A page that had room for only the overlap is followed by one without.
		if overlapCount = 0; totalCount == 0 && query.Skip > 0 && len(page) > 0 && isComparable {
			overlapCount = 1
		}
		next := query
		next.Skip, next.Limit = query.Skip-overlapCount, limit-min(query.Skip, yieldedCount)+overlapCount
		result, isResultFull, err := f.fetchPage(ctx, next)
		if err != nil {
			return false, err
		}
		page, isFull = result.Entries, isResultFull
	}
}

// recountEntries is countEntries that takes one request if query has the positive expectedCount of entries.
func (c *Client) recountEntries(ctx context.Context, query Query, expectedCount int) (int, error) {
	query.Skip, query.Limit = expectedCount-1, 2
	last, err := c.QueryRange(ctx, query)
	switch {
	case err != nil || len(last.Entries) == 1:
		return expectedCount, err
	case len(last.Entries) == 0:
		return c.countEntries(ctx, query, 0)
	default:
		return c.countEntries(ctx, query, expectedCount+1)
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
