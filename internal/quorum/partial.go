package quorum

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// maxNamedCount bounds the partitions and the nodes in a description, which must fit in an HTTP header.
const maxNamedCount = 12

// noReadQuorumError marks the error that WithPartialListings avoids.
type noReadQuorumError struct{ error }

func (e noReadQuorumError) Unwrap() error { return e.error }

// IsNoReadQuorum reports whether err is that of a listing that would have succeeded under WithPartialListings.
func IsNoReadQuorum(err error) bool {
	_, isMarked := errors.AsType[noReadQuorumError](err)
	return isMarked
}

// Gaps holds the partitions that were listed without a read quorum. It is safe for concurrent use.
//
// Such a listing has what the ready replica holds, if there is one, and the tenant's manifest. It gives up only completeness
// (I8): queries remove copies as usual. Nothing that derives from it may be cached or shared with another request.
type Gaps struct {
	mutex      sync.Mutex
	partitions map[model.PartitionID]bool
	nodes      map[model.NodeID]bool
	// hasUnreadPartition is set if no replica of some partition was read.
	hasUnreadPartition bool
}

type gapsKey struct{}

// WithPartialListings returns a context under which Client.List does not fail for lack of a read quorum.
func WithPartialListings(ctx context.Context) context.Context {
	return context.WithValue(ctx, gapsKey{}, &Gaps{partitions: map[model.PartitionID]bool{}, nodes: map[model.NodeID]bool{}})
}

// GetGaps returns nil unless ctx derives from WithPartialListings.
func GetGaps(ctx context.Context) *Gaps {
	gaps, _ := ctx.Value(gapsKey{}).(*Gaps)
	return gaps
}

// Describe says which lines the listings so far may lack. It returns "" if they are complete, or g is nil.
func (g *Gaps) Describe() string {
	if g == nil {
		return ""
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.partitions) == 0 {
		return ""
	}
	missing := "lines that only those nodes have received, normally from the last second before they failed"
	if g.hasUnreadPartition {
		missing = "lines that those partitions took since their last publication, normally within --publish-interval or --pack-interval"
	}
	return fmt.Sprintf("partial answer: no read quorum in partition %s (unavailable nodes: %s); it may lack %s",
		formatNames(slices.Sorted(maps.Keys(g.partitions))), formatNames(slices.Sorted(maps.Keys(g.nodes))), missing)
}

func formatNames[Name any](names []Name) string {
	var texts []string
	for _, name := range names[:min(len(names), maxNamedCount)] {
		texts = append(texts, fmt.Sprint(name))
	}
	if len(names) > maxNamedCount {
		texts = append(texts, fmt.Sprintf("and %d more", len(names)-maxNamedCount))
	}
	return strings.Join(texts, ", ")
}

// finishWithoutQuorum returns the error of the last attempt q, or else its responses if gaps is not nil.
func (q *readQuorum) finishWithoutQuorum(gaps *Gaps) ([]listResponse, error) {
	if gaps == nil {
		return nil, noReadQuorumError{q.outcomes.newError("read", q.survivorError)}
	}
	gaps.mutex.Lock()
	defer gaps.mutex.Unlock()
	gaps.partitions[q.outcomes.partition.ID] = true
	gaps.hasUnreadPartition = gaps.hasUnreadPartition || len(q.responses) == 0
	for rank, node := range q.outcomes.partition.Replicas {
		if q.outcomes.failures[rank] != nil {
			gaps.nodes[node] = true
		}
	}
	// The other replicas may have published any timestamp.
	if len(q.responses) == 0 {
		return []listResponse{{Listing: replica.Listing{PublishedThrough: math.MaxInt64}}}, nil
	}
	q.responses[0].Listing.PublishedThrough = math.MaxInt64
	return q.responses, nil
}
