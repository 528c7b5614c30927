package plan

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/status"
)

// All copies of an entry have one timestamp, so the parts of a time range are independent, and each may have its own snapshot.

// maxTotalsAttempts bounds the listings with totals for one part. The next listing has all objects, and reports a missing one.
const maxTotalsAttempts = 3

// ScopeVisitor is a query whose result is a sum or a union over disjoint parts of its scope.
type ScopeVisitor struct {
	// VisitPart adds the entries that the sources of tracker have in cell. If it fails, it must have added nothing to a sum.
	VisitPart func(cell wire.Cell, tracker *snapshot.Tracker) error
	// Resolve, if not nil, omits the objects for which it returns true. It requires a nil Totals.
	Resolve catalog.RollupResolver
	// IsNeeded, if not nil, selects the objects to list.
	IsNeeded func(*catalog.Object) bool
	// Totals, if not nil, replaces objects by the totals of their roll-ups.
	Totals *TotalsQuery
}

// VisitScope passes each entry of scope to visitor once. The scope is one part, unless roll-ups answer for some of it, or the list of
// its objects exceeds the node's memory. It is not safe for concurrent use.
func (q *Query) VisitScope(ctx context.Context, scope wire.Cell, visitor ScopeVisitor) error {
	return q.visitCell(ctx, scope, visitor, maxTotalsAttempts)
}

func (q *Query) visitCell(ctx context.Context, cell wire.Cell, visitor ScopeVisitor, totalsAttempts int) error {
	request := q.newSnapshotRequest(cell)
	request.Resolve, request.IsNeeded, request.Budget = visitor.Resolve, visitor.IsNeeded, q.newObjectBudget()
	listing := totalsListing{TotalsQuery: visitor.Totals, query: q, cell: cell}
	if visitor.Totals != nil && totalsAttempts > 0 {
		request.ListObjects = listing.listObjects
	}
	tracker, err := q.trackWithCurrentDeletions(ctx, request)
	usesTotals := len(listing.periods) > 0
	if err == nil && !usesTotals {
		err = visitor.VisitPart(cell, tracker)
	}
	// A replan, too, can find too many objects.
	if errors.Is(err, errTooManyObjects) {
		return q.visitDividedCell(ctx, cell, visitor, err)
	}
	if err != nil || !usesTotals {
		return err
	}
	covered, uncovered := listing.divideCell(tracker.GetSnapshot())
	var outdated []model.TimeRange
	for _, timeRange := range covered {
		err := visitor.VisitPart(wire.Cell{Keys: cell.Keys, TimeRange: timeRange}, tracker.NewFixedTracker(timeRange))
		if errors.Is(err, snapshot.ErrFixedSnapshot) {
			outdated = append(outdated, timeRange)
			continue
		}
		if err == nil {
			err = listing.addTotals(ctx, timeRange)
		}
		if err != nil {
			return err
		}
	}
	listing.rollups = nil
	if err := q.visitTimeRanges(ctx, cell, outdated, visitor, totalsAttempts-1); err != nil {
		return err
	}
	return q.visitTimeRanges(ctx, cell, uncovered, visitor, 0)
}

func (q *Query) visitTimeRanges(ctx context.Context, cell wire.Cell, timeRanges []model.TimeRange, visitor ScopeVisitor, totalsAttempts int) error {
	for _, cell.TimeRange = range slices.Backward(timeRanges) {
		if err := q.visitCell(ctx, cell, visitor, totalsAttempts); err != nil {
			return err
		}
	}
	return nil
}

// visitDividedCell visits parts of cell whose objects fit in memory, or returns refusal if there are none.
func (q *Query) visitDividedCell(ctx context.Context, cell wire.Cell, visitor ScopeVisitor, refusal error) error {
	var timeRanges []model.TimeRange
	manifest, err := q.coordinator.config.Catalog.GetManifest(ctx, q.tenant, nil)
	if err == nil {
		timeRanges, err = manifest.DivideTimeRange(ctx, cell.TimeRange, q.newObjectBudget().MaxEstimatedCount/2)
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "reading the manifest of tenant %s: %w", q.tenant, err)
	}
	if len(timeRanges) == 1 {
		return refusal
	}
	return q.visitTimeRanges(ctx, cell, timeRanges, visitor, 0)
}
