package querier

import (
	"context"
	"sync"

	"github.com/maypok86/otter/v2"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/objectcache"
)

type timelineKey struct {
	tenant    string
	pipeline  pipelineName
	timeRange model.TimeRange
}

// timelineCache holds one timeline for each slice. A timeline of other sources replaces it.
type timelineCache struct {
	timelines *otter.Cache[timelineKey, cachedTimeline]
	// builds maps the timelineBuild of each running build to a channel that is closed when it ends.
	builds   sync.Map
	onResize func(size int64)
}

type cachedTimeline struct {
	sourceHash [2]uint64
	timeline   *logql.Timeline
}

type timelineBuild struct {
	key        timelineKey
	sourceHash [2]uint64
}

// newTimelineCache returns a cache that calls onResize with its size in bytes after each change.
func newTimelineCache(capacityBytes int64, onResize func(size int64)) *timelineCache {
	c := &timelineCache{onResize: onResize}
	c.timelines = otter.Must(&otter.Options[timelineKey, cachedTimeline]{
		MaximumWeight: uint64(capacityBytes),
		Weigher: func(key timelineKey, cached cachedTimeline) uint32 {
			return uint32(int64(cacheEntryOverheadBytes+len(key.pipeline.Query)) + cached.timeline.Size())
		},
		ExpiryCalculator: otter.ExpiryAccessing[timelineKey, cachedTimeline](objectcache.IdleTTL),
		OnDeletion:       func(otter.DeletionEvent[timelineKey, cachedTimeline]) { onResize(c.getSize()) },
	})
	return c
}

func (c *timelineCache) getSize() int64 { return int64(c.timelines.WeightedSize()) }

func (c *timelineCache) close() { c.timelines.StopAllGoroutines() }

// getTimeline returns nil unless the cached timeline was built from the sources of slice.
func (c *timelineCache) getTimeline(tenant string, pipeline pipelineName, slice sliceKey) *logql.Timeline {
	cached, _ := c.timelines.GetIfPresent(timelineKey{tenant, pipeline, slice.TimeRange})
	if cached.sourceHash != slice.SourceHash {
		return nil
	}
	return cached.timeline
}

// loadTimeline returns the cached timeline, or else caches the result of build. Concurrent calls for one slice wait
// for each other, so that queries which queue behind a slow build do not repeat it.
func (c *timelineCache) loadTimeline(
	ctx context.Context, tenant string, pipeline pipelineName, slice sliceKey, build func() (*logql.Timeline, error),
) (*logql.Timeline, error) {
	key, done := timelineKey{tenant, pipeline, slice.TimeRange}, make(chan struct{})
	for {
		running, isRunning := c.builds.LoadOrStore(timelineBuild{key, slice.SourceHash}, done)
		if !isRunning {
			break
		}
		select {
		case <-running.(chan struct{}):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	defer close(done)
	defer c.builds.Delete(timelineBuild{key, slice.SourceHash})
	if timeline := c.getTimeline(tenant, pipeline, slice); timeline != nil {
		return timeline, nil
	}
	timeline, err := build()
	if err == nil {
		c.timelines.Set(key, cachedTimeline{slice.SourceHash, timeline})
		c.onResize(c.getSize())
	}
	return timeline, err
}
