package table

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
	"ringlog/internal/transport"
)

// The builder of an object keeps its rows in its disk cache. A table that lacks them asks the object's worker, which is
// the builder unless that has failed. A worker without the rows decodes the object.

const (
	// A table has maxParallelLoads requests of about maxRequestRows in flight.
	maxParallelLoads = 16
	maxRequestRows   = 128 << 10
	// loadTimeout bounds a call of loadRows. It outlasts the request that needs it, so that short queries still fill a table.
	loadTimeout = time.Minute
	// maxConcurrentDecodes bounds the memory of decoding, which cannot wait for a class: flushers hold those during a claim.
	maxConcurrentDecodes = 2
	// A decode takes decodeBufferBytes for frames and one block, and decodedRowBytes for each entry.
	decodeBufferBytes, decodedRowBytes = 16 << 20, 96
)

// cachedRows is the content of a file in the disk cache.
type cachedRows struct {
	_    struct{} `cbor:",toarray"`
	Key  string
	Rows batch
}

// getRowsKey has the prefix of the tenant's objects, so an erasure of those selects it.
func (o *object) getRowsKey() string { return o.getKey() + ".rows" }

// cacheRows caches all rows of an object until they have passed the horizon.
func (s *Service) cacheRows(described *object, rows batch) {
	if data, err := encodeMessage(cachedRows{Key: described.getKey(), Rows: rows}); err == nil {
		s.config.DiskCache.Write(described.getRowsKey(), []diskcache.Range{{Data: data}}, s.config.Horizon+idleTimeout)
	}
}

func (s *Service) readCachedRows(described *object) (_ batch, isCached bool) {
	var cached cachedRows
	data := s.config.DiskCache.ReadAll(described.getRowsKey())
	if data == nil {
		return nil, false
	}
	if decodeMessage(data, &cached) != nil || cached.Key != described.getKey() || int64(cached.Rows.countRows()) != described.Section.EntryCount {
		s.config.DiskCache.Remove(described.getRowsKey())
		return nil, false
	}
	return cached.Rows, true
}

// getRows returns all rows of an object.
func (s *Service) getRows(ctx context.Context, described *object) (batch, error) {
	if rows, isCached := s.readCachedRows(described); isCached {
		return rows, nil
	}
	if err := s.decodeSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.decodeSlots.Release(1)
	// The tables of all ranges ask for the same objects at once.
	if rows, isCached := s.readCachedRows(described); isCached {
		return rows, nil
	}
	size := min(described.Section.RawBytes+described.Section.Length, decodeBufferBytes) + decodedRowBytes*described.Section.EntryCount
	s.config.Memory.AddUnreservedBytes(size)
	defer s.config.Memory.AddUnreservedBytes(-size)
	rows, err := s.decodeRows(ctx, described, s.config.DiskCache)
	if isDamage(err) {
		// The cause may be the cached bytes, or one faulty response.
		rows, err = s.decodeRows(ctx, described, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the rows of object %s: %w", described.getKey(), err)
	}
	s.metrics.decodedRows.Add(float64(len(rows)))
	encoded := divideRows(rows, 1)[0].batch
	s.cacheRows(described, encoded)
	return encoded, nil
}

// isDamage reports whether err will probably last. A wrong guess only moves the horizon.
func isDamage(err error) bool {
	return errors.Is(err, block.ErrCorrupt) || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrListedButNotFound) ||
		errors.Is(err, bucket.ErrRejected)
}

// decodeRows reads an object from cache, and what that lacks from the bucket.
func (s *Service) decodeRows(ctx context.Context, described *object, cache *diskcache.Cache) (rows []Row, err error) {
	defer recovery.RecoverTo(&err)
	slot, err := s.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Round, Tenant: described.Section.Tenant, Priority: -1})
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	key := described.getKey()
	read := func(offset int64, data []byte) error {
		return slot.RunBlocking(ctx, func() error {
			if len(cache.Peek(key, []diskcache.Range{{Offset: offset, Data: data}})) == 0 {
				return nil
			}
			return s.config.Store.Bucket().ReadRange(ctx, key, offset, data)
		})
	}
	blocks, err := block.ReadBlockList(described.Section, read)
	if err != nil {
		return nil, err
	}
	refs := make([]block.Ref, len(blocks))
	for index := range blocks {
		refs[index] = block.Ref{Object: key, Info: &blocks[index]}
	}
	checkpoint := func() error { return slot.Checkpoint(ctx) }
	scanner := block.NewScanner(block.ScanOptions{TimeRange: model.AllTime, Checkpoint: checkpoint})
	defer scanner.Close()
	var hasher Hasher
	rows = make([]Row, 0, described.Section.EntryCount)
	err = scanner.ScanBlocks(refs, block.NewFetchFunc(func(string) block.ReadFunc { return read }), func(scanned *block.Rows) error {
		return hasher.VisitBlockRows(scanned, checkpoint, func(_ uint32, row Row) { rows = append(rows, row) })
	})
	if err == nil && int64(len(rows)) != described.Section.EntryCount {
		err = fmt.Errorf("%w: the object has %d entries, expected %d", block.ErrCorrupt, len(rows), described.Section.EntryCount)
	}
	return rows, err
}

type objectRowsRequest struct {
	Range   Range    `cbor:"1,keyasint"`
	Objects []object `cbor:"2,keyasint"`
}

type objectRows struct {
	_            struct{} `cbor:",toarray"`
	IsUnreadable bool
	Rows         batch
}

func (s *Service) serveObjectRows(ctx context.Context, request *objectRowsRequest) ([]objectRows, error) {
	replies := make([]objectRows, len(request.Objects))
	// A few objects at once hide the latency of the disk and of the bucket.
	return replies, s.environment.RunUntilError(ctx, len(replies), 2*maxConcurrentDecodes, func(ctx context.Context, index int) error {
		rows, err := s.getRows(ctx, &request.Objects[index])
		if isDamage(err) {
			s.config.Logger.Warn("entries up to the end of an unreadable object are not checked for copies until compaction", "error", err)
			replies[index].IsUnreadable = true
			return nil
		}
		replies[index].Rows = rows.selectRange(request.Range)
		return err
	})
}

// load is one request of a table to a worker.
type load struct {
	worker   model.NodeID
	objects  []missingObject
	rowCount int64
}

// planLoads divides objects among their workers.
func (s *Service) planLoads(key tableKey, objects []missingObject) (loads []*load) {
	open := map[model.NodeID]*load{}
	placementKeys := make([]uint64, len(objects))
	for index := range objects {
		placementKeys[index] = objects[index].PlacementKey
	}
	for index, worker := range s.config.Cluster.ListWorkers(key.Tenant, placementKeys) {
		missing := objects[index]
		if open[worker] == nil {
			open[worker] = &load{worker: worker}
		}
		current := open[worker]
		current.objects = append(current.objects, missing)
		if current.rowCount += missing.Section.EntryCount / int64(key.Range.Count); current.rowCount >= maxRequestRows {
			loads = append(loads, current)
			delete(open, worker)
		}
	}
	for _, worker := range slices.Sorted(maps.Keys(open)) {
		loads = append(loads, open[worker])
	}
	return loads
}

// loadRows gives t the rows of objects, roughly in their order.
func (s *Service) loadRows(callerContext context.Context, t *servedTable, objects []missingObject) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(callerContext), loadTimeout)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	t.expectObjects(objects, t.key.Range.Count)
	defer t.expectObjects(nil, 1)
	loads := s.planLoads(t.key, objects)
	return s.environment.RunTasks(len(loads), maxParallelLoads, func(index int) error { return s.runLoad(ctx, t, loads[index]) })
}

func (s *Service) runLoad(ctx context.Context, t *servedTable, planned *load) error {
	// A shortage of memory may have moved the horizon since the load was planned.
	horizon := t.getHorizon()
	if planned.objects = slices.DeleteFunc(planned.objects, func(missing missingObject) bool {
		return missing.use == useIndex && missing.getSeconds().Max < horizon
	}); len(planned.objects) == 0 {
		return nil
	}
	request := &objectRowsRequest{Range: t.key.Range}
	for _, missing := range planned.objects {
		request.Objects = append(request.Objects, missing.object)
	}
	replies, err := callNode[[]objectRows](ctx, s, planned.worker, transport.MethodGetObjectRows, request)
	if err != nil || len(replies) != len(request.Objects) {
		// The worker may be unable to read the bucket.
		if replies, err = s.serveObjectRows(ctx, request); err != nil {
			return err
		}
	}
	defer s.limitMemory()
	slotRequest := sched.Request{Class: sched.Round, Tenant: t.key.Tenant, Priority: -1}
	return s.config.Scheduler.Run(ctx, slotRequest, func(checkpoint func() error) error {
		for index, reply := range replies {
			if missing := &planned.objects[index]; reply.IsUnreadable {
				t.markUnreadable(missing.ID)
			} else {
				t.addRows(missing.ID, missing.use, reply.Rows)
				s.metrics.loadedRows.Add(float64(reply.Rows.countRows()))
			}
			if err := checkpoint(); err != nil {
				return err
			}
		}
		return nil
	})
}
