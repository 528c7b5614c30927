package table

import (
	"context"
	"encoding/binary"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// countEndTimeout bounds EndCount. A table that misses the call ends the count after countTimeout.
const countEndTimeout = time.Second

// Count addresses one running count. The coordinator sends it to its tasks.
type Count struct {
	Tenant string `cbor:"1,keyasint"`
	// Nodes and IDs have an element for each range.
	Nodes []model.NodeID `cbor:"2,keyasint"`
	IDs   []uint64       `cbor:"3,keyasint"`
	// TimeRange is the part of the requested range whose rows the tables accept. It may be empty.
	TimeRange model.TimeRange `cbor:"4,keyasint"`
}

// GetMaxTimeRange returns the timestamps for which a count on manifest may be worth beginning.
func (s *Service) GetMaxTimeRange(manifest *catalog.Manifest) model.TimeRange {
	return getTimeRangeSince(getRootBounds(manifest, s.environment.Now(), s.config.Horizon).MinSecond)
}

// BeginCount starts a count of the entries in timeRange that no checked object of manifest has. The caller ends it, also
// after an error.
func (s *Service) BeginCount(ctx context.Context, tenant string, manifest *catalog.Manifest, timeRange model.TimeRange) (Count, error) {
	named, err := s.nameRoot(ctx, tenant, manifest)
	if err != nil {
		return Count{}, err
	}
	nodes, err := s.listTableNodes(ctx, tenant)
	if err != nil {
		return Count{}, err
	}
	return s.beginCountOn(ctx, nodes, tenant, named, timeRange)
}

func (s *Service) beginCountOn(ctx context.Context, nodes []model.NodeID, tenant string, named *namedRoot, timeRange model.TimeRange) (Count, error) {
	started := Count{Tenant: tenant, Nodes: nodes, TimeRange: timeRange}
	request := &countBeginRequest{Root: named.delta.Name, Seconds: getSecondRange(timeRange)}
	states, err := callTables[countState](ctx, s, tableCall[countBeginRequest]{
		tenant: tenant, nodes: started.Nodes, method: transport.MethodBeginCount, root: named,
		getRequest: func(int) *countBeginRequest { return request },
	})
	for _, state := range states {
		started.IDs = append(started.IDs, state.ID)
		started.TimeRange = started.TimeRange.Intersect(getTimeRangeSince(state.MinSecond))
	}
	return started, err
}

// AddCountRows returns the kind of each of rows. sourceIndexes holds the source of each, by a number that all tasks of
// the count agree on. A source has no two copies of an entry. The count is void after KindUnchecked.
func (s *Service) AddCountRows(ctx context.Context, running *Count, rows []Row, sourceIndexes []uint32) ([]Kind, error) {
	divided := divideRows(rows, len(running.Nodes))
	requests := make([]*countRequest, len(divided))
	for rangeIndex, part := range divided {
		if len(part.indexes) == 0 {
			continue
		}
		encoded := make([]byte, 0, 4*len(part.indexes))
		for _, index := range part.indexes {
			if sourceIndexes[index] > maxSlotValue {
				return nil, status.Errorf(status.InvalidArgument, "source index %d exceeds %d", sourceIndexes[index], maxSlotValue)
			}
			encoded = binary.LittleEndian.AppendUint32(encoded, sourceIndexes[index])
		}
		requests[rangeIndex] = &countRequest{ID: running.IDs[rangeIndex], Rows: part.batch, SourceIndexes: encoded}
	}
	replies, err := callTables[[]Kind](ctx, s, tableCall[countRequest]{
		tenant: running.Tenant, nodes: running.Nodes, method: transport.MethodAddCountRows,
		getRequest: func(index int) *countRequest { return requests[index] },
	})
	kinds := make([]Kind, len(rows))
	for index := 0; err == nil && index < len(replies); index++ {
		err = divided[index].scatterKinds(kinds, replies[index])
	}
	return kinds, err
}

// EndCount frees the rows of a count.
func (s *Service) EndCount(ctx context.Context, ended *Count) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), countEndTimeout)
	defer cancel()
	_, _ = callTables[struct{}](ctx, s, tableCall[uint64]{
		tenant: ended.Tenant, nodes: ended.Nodes, method: transport.MethodEndCount, getRequest: func(index int) *uint64 { return &ended.IDs[index] },
	})
}
