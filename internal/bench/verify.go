package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bench/checker"
	"ringlog/internal/model"
)

const (
	// A verification runs one search at a time for each server, within these bounds.
	minVerificationConcurrency, maxVerificationConcurrency = 8, 64
	// verificationRangeLines is the approximate number of lines in one compared time range.
	verificationRangeLines = 5000
	verificationLimit      = 10_000
)

// verifyData checks the line counts of the tenants, and compares a sample of the lines. The name of the preceding stage
// goes into the report.
func (r *run) verifyData(ctx context.Context, stage string) error {
	r.Logger.Info("verifying", "after", stage)
	startTime := time.Now()
	group, groupContext := errgroup.WithContext(ctx)
	// With totals, a failed search cancels no other: the remaining tenants still show whether a long run has lost lines.
	if !r.VerifiesTotals {
		ctx = groupContext
	}
	group.SetLimit(min(max(len(r.urls), minVerificationConcurrency), maxVerificationConcurrency))
	kind := "verification after " + stage
	var totalCount atomic.Int64
	if r.VerifiesTotals {
		for _, tenant := range r.listCheckedTenants(r.load.GeneratorIndex) {
			group.Go(func() error {
				err := r.checkTotals(ctx, kind, tenant)
				if err == nil {
					totalCount.Add(1)
				}
				return err
			})
		}
	} else {
		for tenant := range r.load.TenantCount {
			group.Go(func() error { return r.checkServiceCounts(ctx, kind, tenant) })
		}
	}
	var comparedCount atomic.Int64
	for _, search := range r.chooseSample() {
		group.Go(func() error {
			lineCount, err := r.compareLines(ctx, kind, search)
			comparedCount.Add(int64(lineCount))
			return err
		})
	}
	err := group.Wait()
	if err != nil && !r.VerifiesTotals {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Verifications = append(r.report.Verifications, Verification{stage, int(totalCount.Load()), comparedCount.Load(), time.Since(startTime), startTime})
	return err
}

// checkServiceCounts counts this generator's lines in each service of tenant.
func (r *run) checkServiceCounts(ctx context.Context, kind string, tenant int) error {
	search := r.newSearchUntilNow(tenant).WithStep(0)
	search.IsOwnClusterOnly, search.GroupBy = true, model.ServiceNameLabel
	_, err := r.executeSearch(ctx, r.newOperation(kind, tenant, time.Now()), search)
	return err
}

// chooseSample splits the time of each tenant into disjoint ranges, and returns searches for random ones that
// together hold about VerifiedLineCount lines.
func (r *run) chooseSample() []checker.Search {
	type sampleRange struct {
		search    checker.Search
		lineCount int
	}
	var ranges []sampleRange
	for tenant := range r.load.TenantCount {
		start := r.firstTimestamp
		pushesPerRange := max(1, verificationRangeLines/r.load.LinesPerPush)
		for timestamps := range slices.Chunk(r.history.GetPushTimestamps(tenant), pushesPerRange) {
			end := timestamps[len(timestamps)-1]
			search := checker.Search{Tenant: tenant, IsOwnClusterOnly: true, Start: start, End: end, Limit: verificationLimit, Forward: true}
			ranges, start = append(ranges, sampleRange{search, len(timestamps) * r.load.LinesPerPush}), end
		}
	}
	var searches []checker.Search
	lineCount := 0
	for _, index := range rand.Perm(len(ranges)) {
		if lineCount >= r.VerifiedLineCount {
			break
		}
		searches, lineCount = append(searches, ranges[index].search), lineCount+ranges[index].lineCount
	}
	return searches
}

// compareLines checks every line in the range of the forward search, and returns their number.
func (r *run) compareLines(ctx context.Context, kind string, search checker.Search) (lineCount int, err error) {
	for search.Start < search.End {
		result, err := r.executeSearch(ctx, r.newOperation(kind, search.Tenant, time.Now()), search)
		if err != nil || len(result.Entries) < search.Limit {
			return lineCount + len(result.Entries), err
		}
		// The limit may have cut off lines with the last timestamp, so the next page repeats it.
		search.Start = max(search.Start+1, checker.GetLastTimestamp(result.Entries, true))
		for _, entry := range result.Entries {
			if entry.Timestamp < search.Start {
				lineCount++
			}
		}
	}
	return lineCount, nil
}
