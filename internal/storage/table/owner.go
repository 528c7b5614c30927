package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// This file is the owner's side of the protocol. The owner sees no row, and has no state besides the slices whose calls
// are waiting. One of those calls validates and commits all of them. Two owners only make each other validate again.

const (
	// commitInterval is the least time between the starts of two commits of a tenant.
	commitInterval = 500 * time.Millisecond
	// pollInterval is how often a waiting call checks whether it should commit. Polling lets a simulation schedule the wait.
	pollInterval = 100 * time.Millisecond
	// maxQueueTime is how long a slice waits for the bucket or the tables.
	maxQueueTime = time.Minute
	// maxHolderWait is the time after which a slice that waits for another claim returns to its flusher, since the other
	// slice may have gone to a new owner.
	maxHolderWait = 5 * time.Second
	// announcementTimeout bounds how long a silent table node delays the next commit.
	announcementTimeout = time.Second
)

type commitRequest struct {
	Tenant  string           `cbor:"1,keyasint"`
	SliceID uint64           `cbor:"2,keyasint"`
	Source  catalog.Source   `cbor:"3,keyasint"`
	Objects []catalog.Object `cbor:"4,keyasint"`
	// Arrivals is parallel to Objects.
	Arrivals []model.TimeRange `cbor:"5,keyasint"`
}

type commitReply struct {
	Verdict verdict `cbor:"1,keyasint"`
	// Failure, if not empty, replaces Verdict. The slice may have been committed nevertheless.
	Failure string `cbor:"2,keyasint,omitempty"`
}

// queuedSlice is a waiting call. Service.mutex guards its mutable fields.
type queuedSlice struct {
	*commitRequest
	arrivalTime time.Time
	reply       *commitReply
	// lastError is that of the last group that has left the slice waiting.
	lastError error
	// wake ends the current sleep of the call.
	wake func()
}

func (s *Service) serveCommit(ctx context.Context, request *commitRequest) (commitReply, error) {
	if len(request.Objects) == 0 || len(request.Arrivals) != len(request.Objects) || len(request.Source.IDs) == 0 {
		return commitReply{}, status.Errorf(status.InvalidArgument, "slice %d has no object or no record, or lacks arrivals", request.SliceID)
	}
	own := &queuedSlice{commitRequest: request, arrivalTime: s.environment.MonotonicNow(), wake: func() {}}
	s.updateTenant(request.Tenant, func(state *tenantState) { state.queue = append(state.queue, own) })
	defer s.updateTenant(request.Tenant, func(state *tenantState) {
		state.queue = slices.DeleteFunc(state.queue, func(other *queuedSlice) bool { return other == own })
	})
	for ctx.Err() == nil {
		sleepContext, wake := context.WithCancel(ctx)
		reply, group, delay := s.pollQueue(own, wake)
		if len(group) > 0 {
			s.startGroup(ctx, request.Tenant, group)
		} else if reply == nil {
			_ = s.environment.Sleep(sleepContext, delay) // The loop checks ctx.
		}
		if wake(); reply != nil {
			return *reply, nil
		}
	}
	return commitReply{}, ctx.Err()
}

// pollQueue returns the reply to own, or a group that the caller must start, or the time until its next poll.
func (s *Service) pollQueue(own *queuedSlice, wake func()) (reply *commitReply, group []*queuedSlice, delay time.Duration) {
	s.updateTenant(own.Tenant, func(state *tenantState) {
		own.wake, reply, delay = wake, own.reply, pollInterval
		now := s.environment.MonotonicNow()
		switch remaining := state.nextCommitTime.Sub(now); {
		case reply != nil:
		case now.Sub(own.arrivalTime) >= maxQueueTime:
			cause := cmp.Or(own.lastError, context.DeadlineExceeded)
			reply = &commitReply{Failure: fmt.Sprintf("a slice of tenant %q was not committed within %s: %s", own.Tenant, maxQueueTime, cause)}
		case state.isCommitting:
		case remaining > 0 && remaining <= commitInterval: // The clock of a simulation may step back.
			delay = remaining
		default:
			group = slices.DeleteFunc(slices.Clone(state.queue), func(other *queuedSlice) bool { return other.reply != nil })
			state.isCommitting, state.nextCommitTime = true, now.Add(commitInterval)
		}
	})
	return reply, group, delay
}

// startGroup commits group, whether or not the call that has started it still waits.
func (s *Service) startGroup(ctx context.Context, tenant string, group []*queuedSlice) {
	runGroup := func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxQueueTime)
		defer cancel()
		err := s.commitGroup(ctx, tenant, group)
		if catalog.IsUnreadable(err) {
			s.finishSlices(group, commitReply{Failure: err.Error()})
		}
		s.updateTenant(tenant, func(state *tenantState) {
			if state.isCommitting = false; errors.Is(err, catalog.ErrRootChanged) {
				state.nextCommitTime = time.Time{}
			}
			for _, member := range group {
				member.lastError = err
			}
			if index := slices.IndexFunc(state.queue, func(other *queuedSlice) bool { return other.reply == nil }); index >= 0 {
				state.queue[index].wake()
			}
		})
	}
	if s.environment.IsSequential {
		runGroup()
	} else {
		go runGroup()
	}
}

// finishSlices gives reply to those of finished that have none.
func (s *Service) finishSlices(finished []*queuedSlice, reply commitReply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range finished {
		if member.reply == nil {
			member.reply = &reply
			member.wake()
		}
	}
}

// selectCommittable replies to the slices that no validation can make valid, and returns the others.
func (s *Service) selectCommittable(manifest *catalog.Manifest, group []*queuedSlice) (selected []*queuedSlice) {
	for index, member := range group {
		committedIDs := member.Source.IDs.Intersect(manifest.GetSourceIDs(member.Source.Partition))
		switch {
		case len(member.Source.IDs.Subtract(committedIDs)) == 0:
			s.finishSlices(group[index:][:1], commitReply{Verdict: verdictValid})
		case len(committedIDs) > 0 || slices.ContainsFunc(member.Objects, func(added catalog.Object) bool { return !manifest.AcceptsObject(added.ID) }):
			s.finishSlices(group[index:][:1], commitReply{Verdict: verdictWriteAgain})
		case slices.ContainsFunc(group[index+1:], func(later *queuedSlice) bool { return shareRecord(member.Source, later.Source) }):
			// As with claims, the later of two slices with a common record replaces the earlier one.
			s.finishSlices(group[index:][:1], commitReply{Verdict: verdictRejected})
		default:
			selected = append(selected, member)
		}
	}
	return selected
}

// commitGroup replies to the slices of group that it can decide. After an error, the others are not committed.
func (s *Service) commitGroup(ctx context.Context, tenant string, group []*queuedSlice) (err error) {
	defer recovery.RecoverTo(&err)
	transaction, err := s.config.Store.Begin(ctx, tenant)
	if err != nil {
		return err
	}
	if group = s.selectCommittable(transaction.Manifest, group); len(group) == 0 {
		return nil
	}
	named, err := s.nameRoot(ctx, tenant, transaction.Manifest)
	if err != nil {
		return err
	}
	verdicts, err := s.validateGroup(ctx, tenant, named, group)
	if err != nil {
		return err
	}
	var valid []*queuedSlice
	for index, decided := range verdicts {
		if decided == verdictValid {
			valid = append(valid, group[index])
		} else if decided != verdictWaiting || s.environment.MonotonicNow().Sub(group[index].arrivalTime) >= maxHolderWait {
			s.finishSlices(group[index:][:1], commitReply{Verdict: decided})
		}
	}
	if len(valid) == 0 {
		return nil
	}
	if err := s.commitSlices(ctx, transaction, valid); err != nil {
		return err
	}
	// The new root ends the claims of the slices. A table that misses it gets it with the next validation.
	named, err = s.nameRoot(ctx, tenant, transaction.GetCommittedManifest())
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
		defer cancel()
		_, _ = s.validateGroup(ctx, tenant, named, nil)
	}
	return err
}

func (s *Service) commitSlices(ctx context.Context, transaction *catalog.Transaction, valid []*queuedSlice) (err error) {
	// After any other error the PUT may have applied, or may still apply, so the objects must never be added again.
	defer func() {
		if err == nil {
			s.finishSlices(valid, commitReply{Verdict: verdictValid})
		} else if !errors.Is(err, catalog.ErrRootChanged) {
			s.config.Logger.Warn("a failed commit makes its slices be encoded again", "slice_count", len(valid), "error", err)
			s.finishSlices(valid, commitReply{Verdict: verdictWriteAgain})
		}
	}()
	defer recovery.RecoverTo(&err)
	change, sources := catalog.Change{IsValidated: true, HasOnlyNewSources: true}, catalog.Level0Set{}
	for _, member := range valid {
		change.Add = append(change.Add, member.Objects...)
		sources[member.Source.Partition] = sources[member.Source.Partition].Union(member.Source.IDs)
	}
	change.Sources = sources.ListSources()
	return s.config.CommitChange(ctx, transaction, change)
}

// validateGroup returns the verdict of the tables about each slice of group, on the root named. It sets
// catalog.Object.HasOnlyLaterCopies for that root.
func (s *Service) validateGroup(ctx context.Context, tenant string, named *namedRoot, group []*queuedSlice) ([]verdict, error) {
	request := &validationRequest{Root: named.delta.Name, Slices: make([]sliceObjects, len(group))}
	for index, member := range group {
		described := &request.Slices[index]
		described.SliceID = member.SliceID
		for position, added := range member.Objects {
			if added.IsChecked {
				described.Checked = append(described.Checked, newSliceObject(&added, member.Arrivals[position]))
			} else if added.IsSpare {
				described.Spare = append(described.Spare, newObject(&added))
			}
		}
	}
	findings, err := callTables[[]finding](ctx, s, tableCall[validationRequest]{
		tenant: tenant, nodes: s.config.Cluster.ListTableNodes(tenant), method: transport.MethodValidateSlices, root: named,
		getRequest: func(int) *validationRequest { return request },
	})
	if err != nil {
		return nil, err
	}
	for index, member := range group {
		holderArrivalEnd := int64(math.MinInt64)
		for _, rangeFindings := range findings {
			holderArrivalEnd = max(holderArrivalEnd, rangeFindings[index].HolderArrivalEnd)
		}
		for position := range member.Objects {
			added := &member.Objects[position]
			added.HasOnlyLaterCopies = added.IsSpare && member.Arrivals[position].Min >= holderArrivalEnd
		}
	}
	return decideVerdicts(findings, len(group)), nil
}
