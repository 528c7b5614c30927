package table

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// This file is the owner's side of the protocol. The owner sees no row, and needs no state besides the slices whose calls
// are waiting. One of those calls validates and commits all of them. Two owners only make each other validate again.
//
// A slice whose spare objects lack a holder has its checked objects committed ahead of the rest, and without its records. Otherwise
// its own dependents would wait too, and with a few percent of resends every slice would wait for the slowest flusher.

const (
	// commitInterval is the least time between the starts of two commits of a tenant.
	commitInterval = 500 * time.Millisecond
	// pollInterval is how often a waiting call checks whether it should commit. Polling lets a simulation schedule the wait.
	pollInterval = 100 * time.Millisecond
	// groupTimeout bounds the commit of a group, and validationTimeout the part of it that a slow table can take.
	groupTimeout, validationTimeout = time.Minute, 10 * time.Second
	// maxQueueTime is the time after which an undecided slice returns to its flusher, which may then know a new owner.
	maxQueueTime = 5 * time.Second
	// announcementTimeout bounds how long a silent table node delays the next commit.
	announcementTimeout = time.Second
)

type commitRequest struct {
	ownerRequest
	SliceID uint64           `cbor:"4,keyasint"`
	Source  catalog.Source   `cbor:"5,keyasint"`
	Objects []catalog.Object `cbor:"6,keyasint"`
	// Arrivals is parallel to Objects.
	Arrivals []model.TimeRange `cbor:"7,keyasint"`
	// MayLoadRows is as in sliceObjects.
	MayLoadRows bool `cbor:"8,keyasint,omitempty"`
}

type commitReply struct {
	Verdict verdict `cbor:"1,keyasint"`
	// Failure is the error of the last group that had the slice.
	Failure string `cbor:"2,keyasint,omitempty"`
	// HasCommittedChecked means that the checked objects are committed, whatever Verdict says about the others.
	HasCommittedChecked bool   `cbor:"3,keyasint,omitempty"`
	Layout              layout `cbor:"4,keyasint"`
}

// queuedSlice is a waiting call. Service.mutex guards isDecided, reply and wake, and the running group has the other fields.
type queuedSlice struct {
	*commitRequest
	arrivalTime         time.Time
	hasCommittedChecked bool
	// isDecided keeps the slice out of later groups. reply may follow later.
	isDecided bool
	reply     *commitReply
	// wake ends the current sleep of the call.
	wake func()
}

func (s *Service) serveCommit(ctx context.Context, request *commitRequest) (commitReply, error) {
	if len(request.Objects) == 0 || len(request.Arrivals) != len(request.Objects) || len(request.Source.IDs) == 0 {
		return commitReply{}, status.Errorf(status.InvalidArgument, "slice %d has no object or no record, or lacks arrivals", request.SliceID)
	}
	if owner := s.findOtherOwner(&request.ownerRequest); owner != "" {
		return callNode[commitReply](ctx, s, owner, transport.MethodCommitSlice, request)
	}
	s.decideLayout(request.Tenant, request.Layout)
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
			reply.Layout = s.getKnownLayout(request.Tenant)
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
		case own.isDecided || state.isCommitting:
		case remaining > 0 && remaining <= commitInterval: // The clock of a simulation may step back.
			delay = remaining
		default:
			group = slices.DeleteFunc(slices.Clone(state.queue), func(other *queuedSlice) bool { return other.isDecided })
			state.isCommitting, state.nextCommitTime = true, now.Add(commitInterval)
		}
	})
	return reply, group, delay
}

// startGroup commits group, whether or not the call that has started it still waits.
func (s *Service) startGroup(ctx context.Context, tenant string, group []*queuedSlice) {
	s.startTask(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), groupTimeout)
		defer cancel()
		s.endGroup(tenant, group, s.commitGroup(ctx, tenant, group))
	})
}

// endGroup returns the slices that have waited too long to their flushers, and lets the next group start.
func (s *Service) endGroup(tenant string, group []*queuedSlice, err error) {
	reply, result, isRootChanged := commitReply{Verdict: verdictWaiting}, "success", errors.Is(err, catalog.ErrRootChanged)
	if err != nil {
		reply.Failure, result = err.Error(), "failure"
	}
	if isRootChanged {
		result = "root_changed"
	} else if catalog.IsUnreadable(err) {
		reply.Verdict = verdictUnreadableManifest
	}
	s.metrics.groups.WithLabelValues(result).Inc()
	for _, member := range group {
		if reply.Verdict != verdictWaiting || s.environment.MonotonicNow().Sub(member.arrivalTime) >= maxQueueTime {
			s.finishSlice(member, reply)
		}
	}
	s.updateTenant(tenant, func(state *tenantState) {
		if state.isCommitting = false; isRootChanged {
			state.nextCommitTime = time.Time{}
		}
		if waiting := state.findWaitingSlice(); waiting != nil {
			waiting.wake()
		}
	})
}

func (t *tenantState) findWaitingSlice() *queuedSlice {
	if index := slices.IndexFunc(t.queue, func(other *queuedSlice) bool { return !other.isDecided }); index >= 0 {
		return t.queue[index]
	}
	return nil
}

// finishSlice gives reply to member, unless that is decided.
func (s *Service) finishSlice(member *queuedSlice, reply commitReply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !member.isDecided {
		member.setReply(reply)
	}
}

func (q *queuedSlice) setReply(reply commitReply) {
	reply.HasCommittedChecked, q.reply, q.isDecided = q.hasCommittedChecked, &reply, true
	q.wake()
}

// finishCommittedSlices replies once the replicas have their receipts, which a flusher's release of its records must follow.
func (s *Service) finishCommittedSlices(ctx context.Context, transaction *catalog.Transaction, committed []*queuedSlice) {
	updateMembers := func(update func(*queuedSlice)) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, member := range committed {
			update(member)
		}
	}
	updateMembers(func(member *queuedSlice) { member.isDecided = true })
	s.startTask(func() {
		transaction.SendReceipts(context.WithoutCancel(ctx))
		updateMembers(func(member *queuedSlice) { member.setReply(commitReply{Verdict: verdictValid}) })
	})
}

// selectCommittable replies to the slices that no validation can make valid, and returns those that need one now.
func (s *Service) selectCommittable(manifest *catalog.Manifest, group []*queuedSlice) (selected []*queuedSlice) {
	for index, member := range group {
		committedIDs := member.Source.IDs.Intersect(manifest.GetSourceIDs(member.Source.Partition))
		switch {
		case len(member.Source.IDs.Subtract(committedIDs)) == 0:
			s.finishSlice(member, commitReply{Verdict: verdictValid})
		case len(committedIDs) > 0:
			s.finishSlice(member, commitReply{Verdict: verdictCommittedRecord})
		case slices.ContainsFunc(member.Objects, func(added catalog.Object) bool { return !manifest.AcceptsObject(added.ID) }):
			s.finishSlice(member, commitReply{Verdict: verdictUnusableObject})
		// As with claims, the later of two slices with a common record precedes the earlier one.
		case !slices.ContainsFunc(group[index+1:], func(later *queuedSlice) bool { return shareRecord(member.Source, later.Source) }):
			selected = append(selected, member)
		}
	}
	return selected
}

// commitGroup replies to the slices of group that it can decide. After an error, the others are not committed.
func (s *Service) commitGroup(ctx context.Context, tenant string, group []*queuedSlice) (err error) {
	defer recovery.RecoverTo(&err)
	endPhase := s.measurePhase("owner_read")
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
	endPhase()
	verdicts, err := s.validateGroup(ctx, tenant, named, group)
	if err != nil {
		return err
	}
	var valid, waiting []*queuedSlice
	for index, member := range group {
		switch decided := verdicts[index]; {
		case decided == verdictValid:
			valid = append(valid, member)
		case decided != verdictWaiting:
			s.finishSlice(member, commitReply{Verdict: decided})
		case slices.ContainsFunc(member.Objects, isChecked):
			waiting = append(waiting, member)
		}
	}
	if len(valid)+len(waiting) == 0 {
		return nil
	}
	if err := s.commitSlices(ctx, transaction, valid, waiting); err != nil {
		return err
	}
	return s.announceRoot(ctx, tenant, transaction.GetCommittedManifest())
}

func isChecked(object catalog.Object) bool { return object.IsChecked }

// announceRoot gives the tables a new root before the claims of its slices expire, unless the next validation will do so.
func (s *Service) announceRoot(ctx context.Context, tenant string, manifest *catalog.Manifest) error {
	isIdle := false
	if s.updateTenant(tenant, func(state *tenantState) { isIdle = state.findWaitingSlice() == nil }); !isIdle {
		return nil
	}
	named, err := s.nameRoot(ctx, tenant, manifest)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
		defer cancel()
		_, _ = s.validateGroup(ctx, tenant, named, nil) // A table that misses the root reads it after currentRootTimeout.
	}
	return err
}

// commitSlices commits the slices in valid, and the checked objects of those in waiting.
func (s *Service) commitSlices(ctx context.Context, transaction *catalog.Transaction, valid, waiting []*queuedSlice) (err error) {
	defer s.measurePhase("owner_write")()
	// After any other error the PUT may have applied, or may still apply, so the objects must never be added again.
	defer func() {
		if err != nil && !errors.Is(err, catalog.ErrRootChanged) {
			s.config.Logger.Warn("a failed commit makes its slices be encoded again", "slice_count", len(valid)+len(waiting), "error", err)
			for _, member := range slices.Concat(valid, waiting) {
				s.finishSlice(member, commitReply{Verdict: verdictUnknownOutcome})
			}
		}
	}()
	defer recovery.RecoverTo(&err)
	change, sources := catalog.Change{IsValidated: true, HasOnlyNewSources: true}, catalog.Level0Set{}
	for _, member := range valid {
		change.Add = append(change.Add, member.Objects...)
		sources[member.Source.Partition] = sources[member.Source.Partition].Union(member.Source.IDs)
	}
	for _, member := range waiting {
		change.Add = append(change.Add, slices.DeleteFunc(slices.Clone(member.Objects), func(added catalog.Object) bool { return !added.IsChecked })...)
	}
	change.Sources = sources.ListSources()
	if err := s.config.CommitChange(ctx, transaction, change); err != nil {
		return err
	}
	for _, member := range waiting {
		member.removeCheckedObjects()
	}
	s.finishCommittedSlices(ctx, transaction, valid)
	return nil
}

func (q *queuedSlice) removeCheckedObjects() {
	for index, added := range slices.Backward(q.Objects) {
		if added.IsChecked {
			q.Arrivals = slices.Delete(q.Arrivals, index, index+1)
		}
	}
	q.Objects, q.hasCommittedChecked = slices.DeleteFunc(q.Objects, isChecked), true
}

// validateGroup returns the verdict of the tables about each slice of group, on the root named. It sets
// catalog.Object.HasOnlyLaterCopies for that root.
func (s *Service) validateGroup(ctx context.Context, tenant string, named *namedRoot, group []*queuedSlice) ([]verdict, error) {
	defer s.measurePhase("owner_validate")()
	ctx, cancel := context.WithTimeout(ctx, validationTimeout)
	defer cancel()
	request := &validationRequest{Root: named.delta.Name, Slices: make([]sliceObjects, len(group))}
	for index, member := range group {
		described := &request.Slices[index]
		described.MayLoadRows = member.MayLoadRows
		for position, added := range member.Objects {
			if added.IsChecked {
				described.Checked = append(described.Checked, newSliceObject(&added, member.Arrivals[position]))
			} else if added.IsSpare {
				described.Spare = append(described.Spare, newObject(&added))
			}
		}
	}
	findings, err := callTables[[]finding](ctx, s, tableCall[validationRequest]{
		tenant: tenant, nodes: s.decideLayout(tenant, layout{}).Nodes, method: transport.MethodValidateSlices, root: named,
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
