package ingester

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

// quorumOutcomes records how each replica answered, to explain a missing quorum.
type quorumOutcomes struct {
	partition    *ring.Partition
	hasAnswered  [model.ReplicaCount]bool
	failures     [model.ReplicaCount]error
	failureCount int
}

var errCatchingUp = errors.New("catching up after a restart")

func (o *quorumOutcomes) add(rank int, vote replica.Vote, err error) {
	if err == nil && !vote.IsReady {
		err = errCatchingUp
	}
	o.hasAnswered[rank], o.failures[rank] = true, err
	if err != nil {
		o.failureCount++
	}
}

func (o *quorumOutcomes) isQuorumImpossible() bool {
	return o.failureCount > model.ReplicaCount-model.QuorumSize
}

// hasFullReplica reports whether a replica refused for lack of disk or index space.
func (o *quorumOutcomes) hasFullReplica() bool {
	return slices.ContainsFunc(o.failures[:], func(err error) bool { return err != nil && status.GetCode(err) == status.InsufficientStorage })
}

// newError returns an Unavailable error that wraps cause, which may be nil.
func (o *quorumOutcomes) newError(operation string, cause error) error {
	descriptions := make([]string, model.ReplicaCount)
	for rank, node := range o.partition.Replicas {
		outcome := "no answer"
		if o.failures[rank] != nil {
			outcome = o.failures[rank].Error()
		} else if o.hasAnswered[rank] {
			outcome = "answered"
		}
		descriptions[rank] = fmt.Sprintf("%s: %s", node, outcome)
	}
	err := fmt.Errorf("partition %d has no %s quorum (%s)", o.partition.ID, operation, strings.Join(descriptions, "; "))
	if cause != nil {
		err = fmt.Errorf("%w: %w", err, cause)
	}
	return &status.Error{Code: status.Unavailable, Cause: err}
}
