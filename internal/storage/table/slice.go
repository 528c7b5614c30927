package table

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// This file is the flusher's side of the protocol up to the upload, and submit.go the rest.

const (
	// failoverTimeout is how long a slice waits for a table node or an owner, which covers their replacement.
	failoverTimeout = 30 * time.Second
	// retryDelay is the time between its attempts.
	retryDelay = 250 * time.Millisecond
	// attemptTimeout ends an attempt, so that the next one uses the current nodes.
	attemptTimeout = 5 * time.Second
	// refusalDelay keeps a replica from asking continually for records that a peer has reserved.
	refusalDelay = time.Second
	// maxTransactionAge is how long a flusher allocates object IDs in an epoch without reading the manifest again.
	maxTransactionAge = 10 * time.Second
	// maxWriteCount bounds how often one call of PublishSlice encodes its records.
	maxWriteCount = 4
)

// Slice is some records of a tenant that one flusher publishes. It serves one goroutine.
type Slice struct {
	// Source names the records. It omits those that the manifest is known to have, and those of other slices.
	Source catalog.Source

	service   *Service
	tenant    string
	open      *openSlice
	allocator catalog.Allocator
	// hasExpired is set once the slice has had verdictExpired.
	hasExpired bool
	// rowCount is the number of entries that the objects must have.
	rowCount int
	objects  []sliceObject
	// committedRows holds the rows of the checked objects that were committed ahead of the others.
	committedRows []batch
}

// sliceObject is an uploaded object that is not committed yet.
type sliceObject struct {
	catalog.Object
	arrivals model.TimeRange
	rows     batch
}

// PublishSlice returns nil once the tenant's manifest has all entries of the records in source. It returns a
// *replica.PublishedRecordsError if it has left some of them to the slice of another replica.
//
// It calls write, which reads and sorts the records of Slice.Source, calls ClaimRows, and then for each object NewObject
// and, after its upload, AddObject. write should release its memory when it returns, since the commit takes about a
// second. It is called again if the copies of the slice change before the commit, or if the owner fails during it.
func (s *Service) PublishSlice(ctx context.Context, tenant string, source catalog.Source, write func(context.Context, *Slice) error) error {
	open := &openSlice{id: s.environment.Random(), startTime: s.environment.MonotonicNow()}
	s.updateTenant(tenant, func(state *tenantState) { state.openSlices[open.id] = open })
	defer s.updateTenant(tenant, func(state *tenantState) { delete(state.openSlices, open.id) })
	slice := &Slice{Source: source, service: s, tenant: tenant, open: open}
	if err := slice.reserveRecords(ctx); err != nil {
		return err
	}
	reservedIDs, err := slice.Source.IDs, error(nil)
	if len(reservedIDs) == 0 {
		err = s.environment.Sleep(ctx, refusalDelay)
	} else if err = slice.writeUntilCommitted(ctx, write); err != nil {
		slice.releaseRecords(ctx)
	}
	if omittedCount := source.IDs.Len() - reservedIDs.Len(); err == nil && omittedCount > 0 {
		s.metrics.omittedRecords.Add(float64(omittedCount))
		return &replica.PublishedRecordsError{IDs: reservedIDs}
	}
	return err
}

func (l *Slice) reserveRecords(ctx context.Context) error {
	s := l.service
	defer s.measurePhase("reserve")()
	request := reservationRequest{ownerRequest: ownerRequest{Tenant: l.tenant}, SliceID: l.open.id, Source: l.Source}
	return s.retryUntilFailover(ctx, func(ctx context.Context) error {
		reply, err := s.sendReservation(ctx, request)
		l.Source.IDs = reply.IDs
		return err
	})
}

// releaseRecords lets a peer take over at once. If it fails, the reservation expires.
func (l *Slice) releaseRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	_, _ = l.service.sendReservation(ctx, reservationRequest{ownerRequest: ownerRequest{Tenant: l.tenant}, SliceID: l.open.id})
}

func (l *Slice) writeUntilCommitted(ctx context.Context, write func(context.Context, *Slice) error) error {
	s, cause := l.service, rewriteCause("")
	for writeCount := 0; ; writeCount++ {
		transaction, isCurrent, err := s.beginTransaction(ctx, l.tenant, writeCount == 0)
		if err != nil {
			return err
		}
		// The caller releases the records, which a root from before a rollback of the bucket must not permit.
		if isCurrent {
			if l.Source.IDs = l.Source.IDs.Subtract(transaction.GetSourceIDs(l.Source.Partition)); len(l.Source.IDs) == 0 {
				return nil
			}
		}
		if writeCount == maxWriteCount {
			return status.Errorf(status.Unavailable, "a slice of tenant %q was encoded %d times without a commit, last because of %s",
				l.tenant, writeCount, cause)
		}
		if writeCount > 0 {
			s.metrics.repeatedWrites.WithLabelValues(string(cause)).Inc()
		}
		l.allocator, l.objects, l.rowCount = transaction.NewAllocator(0), nil, -1
		endPhase := s.measurePhase("write")
		if err := write(ctx, l); err != nil {
			return err
		}
		endPhase()
		if cause, err = l.commitObjects(ctx); cause == "" || err != nil {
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
	for start := s.environment.MonotonicNow(); ; {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := call(attemptContext)
		cancel()
		if err == nil || s.environment.MonotonicNow().Sub(start) >= failoverTimeout || s.environment.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

// ClaimRows returns the kind of each of rows, which are those of all entries of the slice, without duplicates. It discards
// the objects of an earlier call. The caller must not hold a CPU slot.
func (l *Slice) ClaimRows(ctx context.Context, rows []Row) ([]Kind, error) {
	s := l.service
	defer s.measurePhase("claim")()
	l.setClaimedRows(nil, layout{})
	kinds, known, err := l.sendClaims(ctx, rows)
	if err != nil {
		return nil, fmt.Errorf("claim the entries of a slice of tenant %q: %w", l.tenant, err)
	}
	l.markCommittedRows(rows, kinds)
	l.objects, l.rowCount = nil, len(rows)-bytes.Count(kinds, []Kind{KindCommitted})
	s.metrics.uncheckedRows.WithLabelValues("claim").Add(float64(bytes.Count(kinds, []Kind{KindUnchecked})))
	newRows := make([]Row, 0, bytes.Count(kinds, []Kind{KindNew}))
	for index, kind := range kinds {
		if kind == KindNew {
			newRows = append(newRows, rows[index])
		}
	}
	if open := l.setClaimedRows(divideRows(newRows, 1)[0].batch, known); open.claimedRows != nil {
		s.startOnStandbys(ctx, known, func(ctx context.Context) { s.restoreClaim(ctx, l.tenant, open, known.Next) })
	}
	return kinds, nil
}

// setClaimedRows tells the renewals what the current nodes of known have, and returns a copy of their state.
func (l *Slice) setClaimedRows(rows batch, known layout) (open openSlice) {
	l.service.updateTenant(l.tenant, func(*tenantState) {
		l.open.source, l.open.claimedRows, l.open.layoutVersion = l.Source, rows, known.Version
		l.open.renewalTime = l.service.environment.MonotonicNow()
		open = *l.open
	})
	return open
}

// sendClaims returns the kinds of rows, and the layout whose tables have decided them.
func (l *Slice) sendClaims(ctx context.Context, rows []Row) (kinds []Kind, known layout, _ error) {
	s := l.service
	kinds = make([]Kind, len(rows))
	var divided []rangeRows
	// claimedNodes holds the node that has answered for each range, so that a failure repeats only its own claim.
	var claimedNodes []model.NodeID
	err := s.retryUntilFailover(ctx, func(ctx context.Context) error {
		if known = s.getKnownLayout(l.tenant); len(known.Nodes) != len(divided) {
			divided, claimedNodes = divideRows(rows, len(known.Nodes)), make([]model.NodeID, len(known.Nodes))
		}
		// The claims of the other ranges must outlast the failover of one.
		defer l.setClaimedRows(batch{}, known)
		replies, err := callTables[*[]Kind](ctx, s, tableCall[claimRequest]{
			tenant: l.tenant, nodes: known.Nodes, method: transport.MethodClaimRows,
			getRequest: func(index int) *claimRequest {
				if claimedNodes[index] == known.Nodes[index] {
					return nil
				}
				return &claimRequest{SliceID: l.open.id, Source: l.Source, Rows: divided[index].batch}
			},
		})
		for index, reply := range replies {
			if reply != nil {
				if err := divided[index].scatterKinds(kinds, *reply); err != nil {
					return err
				}
				claimedNodes[index] = known.Nodes[index]
			}
		}
		return err
	})
	return kinds, known, err
}

func (l *Slice) markCommittedRows(rows []Row, kinds []Kind) {
	isCommitted := map[Digest]bool{}
	for _, group := range slices.Concat(l.committedRows...) {
		for index := range group.countRows() {
			digest, _ := group.getRow(index)
			isCommitted[*digest] = true
		}
	}
	for index := 0; index < len(rows) && len(isCommitted) > 0; index++ {
		if isCommitted[rows[index].Digest] {
			kinds[index] = KindCommitted
		}
	}
}

// NewObject is catalog.Transaction.NewObject.
func (l *Slice) NewObject() catalog.Object { return l.allocator.NewObject() }

// AddObject adds an uploaded object to the slice. rows has the row of each entry, in any order. arrivals contains the
// model.Entry.Arrival of each entry.
func (l *Slice) AddObject(uploaded catalog.Object, rows []Row, arrivals model.TimeRange) {
	l.objects = append(l.objects, sliceObject{uploaded, arrivals, divideRows(rows, 1)[0].batch})
}
