package table

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// This file is the flusher's side of the protocol.

const (
	// failoverTimeout is how long a slice waits for a table node or an owner, which covers their replacement.
	failoverTimeout = 30 * time.Second
	// retryDelay is the time between its attempts.
	retryDelay = 250 * time.Millisecond
	// renewalAge is the time after which a claim is renewed. renewalTimeout keeps a silent node from delaying later renewals.
	renewalAge, renewalTimeout = 2 * time.Second, time.Second
	// maxTransactionAge is how long a flusher allocates object IDs in an epoch without reading the manifest again.
	maxTransactionAge = 10 * time.Second
	// maxWaitCount is the number of verdictWaiting after which a slice commits its spare objects as unchecked ones. Encoding it again
	// would take entries from the claims of other slices. Those would be encoded again in turn, and with many resends that never ends.
	maxWaitCount = 4
	// maxWriteCount bounds how often one call of PublishSlice encodes its records.
	maxWriteCount = 4
)

// Slice is some records of a tenant that one flusher publishes. It serves one goroutine.
type Slice struct {
	// Source names the records. It omits those that the manifest is known to have.
	Source catalog.Source

	service   *Service
	tenant    string
	id        uint64
	allocator catalog.Allocator
	// hasExpired and waitCount record the verdicts so far.
	hasExpired bool
	waitCount  int
	// rows and kinds are the argument and the result of ClaimRows.
	rows  []Row
	kinds []Kind
	// objectRows and arrivals are parallel to objects.
	arrivals   []model.TimeRange
	objects    []catalog.Object
	objectRows [][]Row
}

// PublishSlice returns nil once the tenant's manifest has all entries of the records in source.
//
// It calls write, which reads and sorts the records of Slice.Source, calls ClaimRows, and then for each object NewObject
// and, after its upload, AddObject. write should release its memory when it returns, since the commit takes about a
// second. It is called again if the copies of the slice change before the commit, or if the owner fails during it.
func (s *Service) PublishSlice(ctx context.Context, tenant string, source catalog.Source, write func(context.Context, *Slice) error) error {
	slice := &Slice{service: s, tenant: tenant, id: s.environment.Random()}
	defer s.updateTenant(tenant, func(state *tenantState) { delete(state.claimTimes, slice.id) })
	for writeCount := 0; ; writeCount++ {
		transaction, isCurrent, err := s.beginTransaction(ctx, tenant, writeCount == 0)
		if err != nil {
			return err
		}
		// The caller releases the records, which a root from before a rollback of the bucket must not permit.
		if isCurrent {
			if source.IDs = source.IDs.Subtract(transaction.GetSourceIDs(source.Partition)); len(source.IDs) == 0 {
				return nil
			}
		}
		if writeCount == maxWriteCount {
			return status.Errorf(status.Unavailable, "a slice of tenant %q was encoded %d times without a commit", tenant, writeCount)
		}
		if writeCount > 0 {
			s.metrics.repeatedWrites.Inc()
		}
		slice.Source, slice.allocator, slice.rows, slice.objects = source, transaction.NewAllocator(0), nil, nil
		if err := write(ctx, slice); err != nil {
			return err
		}
		if isCommitted, err := slice.commit(ctx); isCommitted || err != nil {
			return err
		}
	}
}

// beginTransaction returns a transaction for the allocation of IDs. isCurrent means that it was begun during the call.
func (s *Service) beginTransaction(ctx context.Context, tenant string, acceptsCached bool) (transaction *catalog.Transaction, isCurrent bool, err error) {
	now := s.environment.MonotonicNow()
	s.updateTenant(tenant, func(state *tenantState) {
		if acceptsCached && now.Sub(state.beginTime) < maxTransactionAge {
			transaction = state.transaction
		}
	})
	if transaction != nil {
		return transaction, false, nil
	}
	if transaction, err = s.config.Store.Begin(ctx, tenant); err == nil {
		s.updateTenant(tenant, func(state *tenantState) { state.transaction, state.beginTime = transaction, now })
	}
	return transaction, true, err
}

// retryUntilFailover repeats call until it succeeds, or for failoverTimeout.
func (s *Service) retryUntilFailover(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	for start := s.environment.MonotonicNow(); ; {
		err := call(ctx)
		if err == nil || s.environment.MonotonicNow().Sub(start) >= failoverTimeout || s.environment.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

// ClaimRows returns the kind of each of rows, which are those of all entries of the slice, without duplicates. It retains
// rows, and discards the objects of an earlier call. The caller must not hold a CPU slot.
func (l *Slice) ClaimRows(ctx context.Context, rows []Row) (_ []Kind, err error) {
	l.rows, l.objects, l.objectRows, l.arrivals = rows, nil, nil, nil
	if l.kinds, err = l.claimRows(ctx); err == nil {
		l.service.metrics.uncheckedRows.Add(float64(countUnchecked(l.kinds)))
	}
	return l.kinds, err
}

func (l *Slice) claimRows(ctx context.Context) ([]Kind, error) {
	s, kinds := l.service, make([]Kind, len(l.rows))
	s.updateTenant(l.tenant, func(state *tenantState) { state.claimTimes[l.id] = s.environment.MonotonicNow() })
	var nodes []model.NodeID
	var divided []rangeRows
	// claimedNodes holds the node that has answered for each range, so that a failure repeats only its own claim.
	var claimedNodes []model.NodeID
	err := s.retryUntilFailover(ctx, func(ctx context.Context) error {
		if nodes = s.config.Cluster.ListTableNodes(l.tenant); len(nodes) != len(divided) {
			divided, claimedNodes = divideRows(l.rows, len(nodes)), make([]model.NodeID, len(nodes))
		}
		replies, err := callTables[*[]Kind](ctx, s, tableCall[claimRequest]{
			tenant: l.tenant, nodes: nodes, method: transport.MethodClaimRows,
			getRequest: func(index int) *claimRequest {
				if claimedNodes[index] == nodes[index] || len(divided[index].batch) == 0 {
					return nil
				}
				return &claimRequest{SliceID: l.id, Source: l.Source, Rows: divided[index].batch}
			},
		})
		for index, reply := range replies {
			if reply != nil {
				if err := divided[index].scatterKinds(kinds, *reply); err != nil {
					return err
				}
				claimedNodes[index] = nodes[index]
			}
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("claim the entries of a slice of tenant %q: %w", l.tenant, err)
	}
	return kinds, nil
}

// NewObject is catalog.Transaction.NewObject.
func (l *Slice) NewObject() catalog.Object { return l.allocator.NewObject() }

// AddObject adds an uploaded object to the slice. It retains rows, which has the row of each entry, in any order.
// arrivals contains the model.Entry.Arrival of each entry.
func (l *Slice) AddObject(uploaded catalog.Object, rows []Row, arrivals model.TimeRange) {
	l.objects, l.objectRows, l.arrivals = append(l.objects, uploaded), append(l.objectRows, rows), append(l.arrivals, arrivals)
}

// checkObjects refuses a slice whose rows do not describe its objects, since the tables trust them.
func (l *Slice) checkObjects() error {
	rowCount := 0
	for index, rows := range l.objectRows {
		if uploaded := &l.objects[index]; int64(len(rows)) != uploaded.Section.EntryCount || uploaded.IsChecked && uploaded.IsSpare {
			return fmt.Errorf("object %s has %d rows for %d entries, or is both checked and spare", uploaded.Key(), len(rows), uploaded.Section.EntryCount)
		}
		rowCount += len(rows)
	}
	if rowCount != len(l.rows) || rowCount == 0 {
		return fmt.Errorf("the objects of a slice have %d entries, and its claim has %d", rowCount, len(l.rows))
	}
	return nil
}

// sendObjectRows caches the rows of the objects, and sends them to the tables. A table that it fails to reach loads them.
func (l *Slice) sendObjectRows(ctx context.Context) {
	s := l.service
	nodes := s.config.Cluster.ListTableNodes(l.tenant)
	requests := make([]uploadRequest, len(nodes))
	for index, rows := range l.objectRows {
		if uploaded := &l.objects[index]; uploaded.IsChecked || uploaded.IsSpare {
			described := newSliceObject(uploaded, l.arrivals[index])
			s.cacheRows(&described, rows)
			for rangeIndex, part := range divideRows(rows, len(nodes)) {
				request := &requests[rangeIndex]
				request.SliceID = l.id
				request.Objects = append(request.Objects, uploadedRows{Object: described, IsSpare: uploaded.IsSpare, Rows: part.batch})
			}
		}
	}
	l.objectRows = nil
	if len(requests[0].Objects) > 0 {
		_, _ = callTables[struct{}](ctx, s, tableCall[uploadRequest]{
			tenant: l.tenant, nodes: nodes, method: transport.MethodAddObjectRows, getRequest: func(index int) *uploadRequest { return &requests[index] },
		})
	}
}

// commit submits the slice until the owner commits it, or until it must be written again.
func (l *Slice) commit(ctx context.Context) (isCommitted bool, _ error) {
	if err := l.checkObjects(); err != nil {
		return false, err
	}
	s := l.service
	start := s.environment.MonotonicNow()
	l.sendObjectRows(ctx)
	for s.environment.MonotonicNow().Sub(start) < maxQueueTime {
		// A failed call discards the objects, so none is made to an owner that is known to be down.
		var owner model.NodeID
		if err := s.retryUntilFailover(ctx, func(context.Context) error {
			if owner = s.config.Cluster.GetOwner(l.tenant); !s.config.Cluster.IsReachable(owner) {
				return status.Errorf(status.Unavailable, "node %s, the owner of tenant %q, is unreachable", owner, l.tenant)
			}
			return nil
		}); err != nil {
			return false, err
		}
		request := commitRequest{Tenant: l.tenant, SliceID: l.id, Source: l.Source, Objects: l.objects, Arrivals: l.arrivals}
		reply, err := callNode[commitReply](ctx, s, owner, transport.MethodCommitSlice, request)
		switch {
		case err != nil:
			s.config.Logger.Debug("the outcome of a slice's commit is unknown", "tenant", l.tenant, "error", err)
			return false, s.environment.Sleep(ctx, retryDelay)
		case reply.Failure != "":
			return false, status.Errorf(status.Unavailable, "%s", reply.Failure)
		case reply.Verdict == verdictValid:
			s.metrics.commitDelays.Observe(s.environment.MonotonicNow().Sub(start).Seconds())
			return true, nil
		case reply.Verdict == verdictWaiting:
			if l.waitCount++; l.waitCount >= maxWaitCount {
				l.clearFlags(false)
			}
			continue
		case reply.Verdict == verdictExpired && l.hasExpired:
			// A table is so short of memory that its horizon would overtake each further attempt too.
			l.clearFlags(true)
			continue
		case reply.Verdict == verdictExpired:
			l.hasExpired = true
		case reply.Verdict != verdictRejected:
			return false, nil
		}
		s.metrics.rejections.Inc()
		if kinds, err := l.claimRows(ctx); err != nil || !bytes.Equal(kinds, l.kinds) {
			return false, err
		}
	}
	return false, status.Errorf(status.Unavailable, "the owner of tenant %q has rejected a slice for %s", l.tenant, maxQueueTime)
}

func countUnchecked(kinds []Kind) int { return bytes.Count(kinds, []Kind{KindUnchecked}) }

// clearFlags makes the spare objects of the slice unchecked, and with includesChecked all. That is always valid.
func (l *Slice) clearFlags(includesChecked bool) {
	for index := range l.objects {
		if uploaded := &l.objects[index]; uploaded.IsSpare || uploaded.IsChecked && includesChecked {
			uploaded.IsChecked, uploaded.IsSpare, uploaded.IsSealed = false, false, false
			l.service.metrics.uncheckedRows.Add(float64(uploaded.Section.EntryCount))
		}
	}
}

// renewClaims renews the claims of this node that have reached renewalAge.
func (s *Service) renewClaims(ctx context.Context, now time.Time) {
	dueIDs := map[string][]uint64{}
	s.mutex.Lock()
	for tenant, state := range s.tenants {
		for id, claimTime := range state.claimTimes {
			if now.Sub(claimTime) >= renewalAge {
				dueIDs[tenant], state.claimTimes[id] = append(dueIDs[tenant], id), now
			}
		}
	}
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	tenants := slices.Sorted(maps.Keys(dueIDs))
	// A claim that is not renewed only makes other slices encode its entries.
	_ = s.environment.RunTasks(len(tenants), len(tenants), func(index int) error {
		ids := slices.Sorted(slices.Values(dueIDs[tenants[index]]))
		_, err := callTables[struct{}](ctx, s, tableCall[[]uint64]{
			tenant: tenants[index], nodes: s.config.Cluster.ListTableNodes(tenants[index]), method: transport.MethodRenewClaims,
			getRequest: func(int) *[]uint64 { return &ids },
		})
		return err
	})
}
