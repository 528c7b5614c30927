package table

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
)

// preloadInterval is the time between two calls of preloadTables. Each may send the whole list of a root.
const preloadInterval = 5 * time.Second

// preloadTables has the future table nodes of each tenant that this node commits for load its latest root. When they take over,
// they lack only the objects since then.
func (s *Service) preloadTables(ctx context.Context) {
	now, roots := s.environment.MonotonicNow(), map[string]*namedRoot{}
	s.mutex.Lock()
	for tenant, state := range s.tenants {
		if len(state.namedRoots) > 0 && now.Sub(state.nextCommitTime) < idleTimeout {
			roots[tenant] = state.namedRoots[len(state.namedRoots)-1]
		}
	}
	s.mutex.Unlock()
	// A load outlasts its request.
	ctx, cancel := context.WithTimeout(ctx, preloadInterval)
	defer cancel()
	tenants := slices.Sorted(maps.Keys(roots))
	_ = s.environment.RunTasks(len(tenants), len(tenants), func(index int) error {
		// A count of all time needs all rows.
		started, err := s.beginCountOn(ctx, s.config.ListNextTableNodes(tenants[index]), tenants[index], roots[tenants[index]], model.AllTime)
		s.EndCount(ctx, &started)
		return err
	})
}
