package querier

import (
	"math"
	"time"

	"ringlog/internal/catalog"
)

// Resume returns a Follower of each entry of request's query whose Arrival is at least position, whatever its timestamp.
// position comes from GetPosition, on any node.
func (q *Querier) Resume(request LogRequest, position int64) (*Follower, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	f := q.newFollower(request, time.UnixMicro(position))
	f.firstArrival = position
	f.historyEnd = math.MaxInt64
	f.progress.recordsReadAt = f.startTime
	f.objects = newFollowedObjects(catalog.Marks{}, f.startTime)
	f.objects.mustReadManifest = true
	return f, nil
}

// GetPosition returns an Arrival before which every entry has been visited, or precedes the Follower.
func (f *Follower) GetPosition() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(f.startTime.UnixMicro(), f.objects.readAt.Add(-maxVisibilityDelay).UnixMicro())
}
