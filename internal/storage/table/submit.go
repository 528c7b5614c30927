package table

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const (
	// maxCommitTime is how long a flusher submits the same objects. An outage of the bucket or of a table does not invalidate them.
	maxCommitTime = 4 * time.Minute
	// sendTimeout bounds the wait for a table that does not take the rows of a slice. The validation then asks for them again.
	sendTimeout = 2 * time.Second
	// maxSendCount is the number of verdictMissingRows from which the tables load the rows themselves.
	maxSendCount = 3
)

// rewriteCause says why a slice is encoded again. It is a metric label.
type rewriteCause string

const (
	causeConflict        rewriteCause = "conflict"
	causeHorizon         rewriteCause = "horizon"
	causeLostHolder      rewriteCause = "lost_holder"
	causeCommittedRecord rewriteCause = "committed_record"
	causeUnknownOutcome  rewriteCause = "unknown_outcome"
	causeUnusableObject  rewriteCause = "unusable_object"
)

// checkObjects refuses a slice whose rows do not describe its objects, since the tables trust them.
func (l *Slice) checkObjects() error {
	rowCount := 0
	for index := range l.objects {
		uploaded := &l.objects[index]
		objectRowCount := uploaded.rows.countRows()
		if int64(objectRowCount) != uploaded.Section.EntryCount || uploaded.IsChecked && uploaded.IsSpare {
			return fmt.Errorf("object %s has %d rows for %d entries, or is both checked and spare",
				uploaded.Key(), objectRowCount, uploaded.Section.EntryCount)
		}
		rowCount += objectRowCount
	}
	if rowCount != l.rowCount || rowCount == 0 && len(l.committedRows) == 0 {
		return fmt.Errorf("the objects of a slice have %d entries, and its claim has %d", rowCount, l.rowCount)
	}
	return nil
}

// commitObjects submits the slice until the owner commits it, and then returns no cause. Otherwise the slice must be written again.
func (l *Slice) commitObjects(ctx context.Context) (rewriteCause, error) {
	if err := l.checkObjects(); err != nil || len(l.objects) == 0 {
		return "", err
	}
	s := l.service
	// The memory of the write is released, and many slices may wait here.
	s.config.Memory.AddUnreservedBytes(2 * rowBytes * int64(l.rowCount))
	defer s.config.Memory.AddUnreservedBytes(-2 * rowBytes * int64(l.rowCount))
	for index := range l.objects {
		if uploaded := &l.objects[index]; uploaded.IsChecked || uploaded.IsSpare {
			s.cacheRows(new(newObject(&uploaded.Object)), uploaded.rows)
		}
	}
	l.sendObjectRows(ctx)
	defer s.measurePhase("commit")()
	var reply commitReply
	for start, sendCount := s.environment.MonotonicNow(), 1; s.environment.MonotonicNow().Sub(start) < maxCommitTime; {
		// A failed call discards the objects, so none is made to an owner that is known to be down.
		var owner model.NodeID
		err := s.retryUntilFailover(ctx, func(context.Context) (err error) {
			owner, err = s.getReachableOwner(l.tenant)
			return err
		})
		if err != nil {
			return "", err
		}
		if reply, err = l.sendCommit(ctx, owner, sendCount >= maxSendCount); err != nil {
			s.config.Logger.Debug("the outcome of a slice's commit is unknown", "tenant", l.tenant, "error", err)
			return causeUnknownOutcome, s.environment.Sleep(ctx, retryDelay)
		}
		switch reply.Verdict {
		case verdictValid:
			return "", nil
		case verdictWaiting:
			s.metrics.resubmissions.WithLabelValues("waiting").Inc()
			if l.hasLostHolder(ctx) {
				return causeLostHolder, nil
			}
		case verdictMissingRows:
			s.metrics.resubmissions.WithLabelValues("missing_rows").Inc()
			l.sendObjectRows(ctx)
			sendCount++
		case verdictConflict:
			return causeConflict, nil
		case verdictExpired:
			if !l.hasExpired {
				l.hasExpired = true
				return causeHorizon, nil
			}
			// A table is so short of memory that its horizon would overtake each further attempt too.
			l.clearFlags()
		case verdictCommittedRecord:
			return causeCommittedRecord, nil
		case verdictUnknownOutcome:
			return causeUnknownOutcome, nil
		case verdictUnreadableManifest:
			return "", status.Errorf(status.Unavailable, "%s", reply.Failure)
		default:
			return causeUnusableObject, nil
		}
	}
	return "", status.Errorf(status.Unavailable, "a slice of tenant %q was not committed within %s; the owner's last error is %q",
		l.tenant, maxCommitTime, reply.Failure)
}

// sendCommit submits the objects once, and removes those that the owner has committed ahead of the others.
func (l *Slice) sendCommit(ctx context.Context, owner model.NodeID, mayLoadRows bool) (commitReply, error) {
	s := l.service
	request := commitRequest{SliceID: l.open.id, Source: l.Source, MayLoadRows: mayLoadRows}
	request.Tenant, request.Layout = l.tenant, s.getKnownLayout(l.tenant)
	for _, uploaded := range l.objects {
		request.Objects, request.Arrivals = append(request.Objects, uploaded.Object), append(request.Arrivals, uploaded.arrivals)
	}
	reply, err := callNode[commitReply](ctx, s, owner, transport.MethodCommitSlice, request)
	if err != nil {
		return reply, err
	}
	if s.mergeLayout(l.tenant, reply.Layout); reply.HasCommittedChecked {
		l.setClaimedRows(nil, layout{})
		l.objects = slices.DeleteFunc(l.objects, func(uploaded sliceObject) bool {
			if uploaded.IsChecked {
				l.committedRows = append(l.committedRows, uploaded.rows)
			}
			return uploaded.IsChecked
		})
	}
	return reply, nil
}

// sendObjectRows sends the rows of the objects to the tables and their standbys.
func (l *Slice) sendObjectRows(ctx context.Context) {
	s := l.service
	defer s.measurePhase("send_rows")()
	known := s.getKnownLayout(l.tenant)
	send := func(ctx context.Context, nodes []model.NodeID, requests []uploadRequest) {
		ctx, cancel := context.WithTimeout(ctx, sendTimeout)
		defer cancel()
		_, _ = callTables[struct{}](ctx, s, tableCall[uploadRequest]{
			tenant: l.tenant, nodes: nodes, method: transport.MethodAddObjectRows, getRequest: func(index int) *uploadRequest { return &requests[index] },
		})
	}
	requests := l.newUploadRequests(len(known.Nodes))
	nextRequests := requests
	if len(known.Next) > 0 && len(known.Next) != len(known.Nodes) {
		nextRequests = l.newUploadRequests(len(known.Next))
	}
	send(ctx, known.Nodes, requests)
	s.startOnStandbys(ctx, known, func(ctx context.Context) { send(ctx, known.Next, nextRequests) })
}

func (l *Slice) newUploadRequests(rangeCount int) []uploadRequest {
	requests := slices.Repeat([]uploadRequest{{SliceID: l.open.id}}, rangeCount)
	for index := range l.objects {
		if uploaded := &l.objects[index]; uploaded.IsChecked || uploaded.IsSpare {
			described := newSliceObject(&uploaded.Object, uploaded.arrivals)
			for rangeIndex, rows := range uploaded.rows.divideByRange(rangeCount) {
				requests[rangeIndex].Objects = append(requests[rangeIndex].Objects, uploadedRows{Object: described, IsSpare: uploaded.IsSpare, Rows: rows})
			}
		}
	}
	return requests
}

// hasLostHolder reports whether an entry of the spare objects is neither committed nor claimed, so that waiting cannot help.
// It claims such entries, which would replace the claim of checked objects.
func (l *Slice) hasLostHolder(ctx context.Context) bool {
	var rows batch
	for index := range l.objects {
		if uploaded := &l.objects[index]; uploaded.IsChecked {
			return false
		} else if uploaded.IsSpare {
			rows = append(rows, uploaded.rows...)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	nodes := l.service.getKnownLayout(l.tenant).Nodes
	divided := rows.divideByRange(len(nodes))
	// A table that fails to answer is asked again after the next wait.
	replies, _ := callTables[[]Kind](ctx, l.service, tableCall[claimRequest]{
		tenant: l.tenant, nodes: nodes, method: transport.MethodClaimRows,
		getRequest: func(index int) *claimRequest {
			return &claimRequest{SliceID: l.open.id, Source: l.Source, Rows: divided[index]}
		},
	})
	return slices.ContainsFunc(slices.Concat(replies...), func(kind Kind) bool { return kind != KindCopy })
}

// clearFlags makes all objects of the slice unchecked, which is always valid.
func (l *Slice) clearFlags() {
	for index := range l.objects {
		if uploaded := &l.objects[index]; uploaded.IsSpare || uploaded.IsChecked {
			uploaded.IsChecked, uploaded.IsSpare, uploaded.IsSealed = false, false, false
			l.service.metrics.uncheckedRows.WithLabelValues("horizon").Add(float64(uploaded.Section.EntryCount))
		}
	}
}
