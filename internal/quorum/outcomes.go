package quorum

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

// outcomes records how each replica answered, to explain a missing quorum.
type outcomes struct {
	partition                 *ring.Partition
	hasAnswered               [model.ReplicaCount]bool
	failures                  [model.ReplicaCount]error
	answerCount, failureCount int
	// required is the union of the requirements of the votes.
	required replica.RankSet
}

var (
	errCatchingUp   = errors.New("catching up after a restart")
	errDeclaredLost = errors.New("declared lost")
)

// newOutcomes returns outcomes in which the lost replicas of p have failed. They get no request.
func newOutcomes(p *ring.Partition) outcomes {
	o := outcomes{partition: p}
	for rank, isLost := range p.Lost {
		if isLost {
			o.add(rank, replica.Vote{}, errDeclaredLost)
		}
	}
	return o
}

func (o *outcomes) add(rank int, vote replica.Vote, err error) {
	if err == nil && !vote.IsReady {
		err = errCatchingUp
	}
	if o.hasAnswered[rank] {
		panic(fmt.Sprintf("rank %d of partition %d has answered one request twice", rank, o.partition.ID))
	}
	o.hasAnswered[rank] = true
	o.answerCount++
	o.required |= vote.Required
	o.failures[rank] = err
	if err != nil {
		o.failureCount++
	}
}

func (o *outcomes) isQuorumImpossible() bool {
	return o.failureCount > model.ReplicaCount-model.QuorumSize
}

// findUnfailedRank returns the first rank without a failure, or noRank.
func (o *outcomes) findUnfailedRank() int { return slices.Index(o.failures[:], nil) }

// hasFullReplica reports whether a replica refused for lack of disk or index space.
func (o *outcomes) hasFullReplica() bool {
	return slices.ContainsFunc(o.failures[:], func(err error) bool { return err != nil && status.GetCode(err) == status.InsufficientStorage })
}

// newError returns an Unavailable error that wraps cause, which may be nil.
func (o *outcomes) newError(operation string, cause error) error {
	descriptions := make([]string, model.ReplicaCount)
	for rank, node := range o.partition.Replicas {
		outcome := "no answer"
		if o.failures[rank] != nil {
			outcome = o.failures[rank].Error()
		} else if o.hasAnswered[rank] {
			outcome = "answered"
		}
		if o.required.Contains(rank) && operation == "write" {
			outcome += ", and is required because it may be in sync"
		}
		descriptions[rank] = fmt.Sprintf("%s: %s", node, outcome)
	}
	err := fmt.Errorf("partition %d has no %s quorum (%s)", o.partition.ID, operation, strings.Join(descriptions, "; "))
	if cause != nil {
		err = fmt.Errorf("%w: %w", err, cause)
	}
	return &status.Error{Code: status.Unavailable, Cause: err}
}
