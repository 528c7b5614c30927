package snapshot

import (
	"context"
	"errors"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
)

// ErrFixedSnapshot is the error of a replan of the result of NewFixedTracker.
var ErrFixedSnapshot = errors.New("a source of a fixed snapshot has disappeared")

// NewFixedTracker returns a tracker of the sections of t's snapshot that overlap timeRange. No record may overlap timeRange.
func (t *Tracker) NewFixedTracker(timeRange model.TimeRange) *Tracker {
	whole := t.GetSnapshot()
	fixed := &Snapshot{TimeRange: timeRange, Ring: whole.Ring}
	whole.addSectionsTo(fixed, timeRange)
	return &Tracker{reader: t.reader, request: Request{Tenant: t.request.Tenant, List: refuseListing}, latest: fixed}
}

func refuseListing(context.Context) (quorum.Listing, error) {
	return quorum.Listing{}, ErrFixedSnapshot
}
