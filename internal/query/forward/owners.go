package forward

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

// Each query of a tenant sends a task to every partition, and waits for the slowest. So the work of an owner and the
// duration of a query both grow with the shard, while the cluster could answer more of them. A large shard therefore
// has several owners, each with its own gate. The first commits the tenant's slices, and runs all queries but log
// queries, which the others divide.

const (
	partitionsPerOwner = 24
	maxOwnerCount      = 8
	// successorCount nodes replace an owner that fails.
	successorCount = 2
)

// Division says how a tenant's max_concurrent_queries is divided among gates.
type Division struct{ OwnerCount, OwnerLimit int }

// DivideLimit returns the division for a shard of partitionCount partitions. The default limit applies to each owner,
// and any other to all of them together.
func DivideLimit(limit, partitionCount int) Division {
	ownerCount := min(1+partitionCount/partitionsPerOwner, maxOwnerCount)
	defaultLimit := tenant.DefaultLimits.Query.MaxConcurrentCount
	if limit == defaultLimit {
		return Division{ownerCount, limit}
	}
	ownerCount = min(ownerCount, max(limit/defaultLimit, 1))
	return Division{ownerCount, limit / ownerCount}
}

// listTargets returns the owner of query and its successors. Equal queries get one owner, where they can share an
// execution.
func (s *Service) listTargets(query Query) []model.Peer {
	if s.config.ListOwners == nil {
		return nil
	}
	ownerCount := 1
	if s.config.CountOwners != nil && query.IsLogQuery {
		ownerCount = s.config.CountOwners(query.Tenant)
	}
	nodes := s.config.ListOwners(query.Tenant, ownerCount+successorCount)
	if ownerCount = min(ownerCount, len(nodes)); ownerCount <= 1 {
		return nodes
	}
	// The successors of an owner are the nodes that follow it.
	nodes = nodes[1:]
	index := int(xxh3.HashString(query.Form) % uint64(ownerCount-1))
	nodes = slices.Concat(nodes[index:], nodes[:index])
	return nodes[:min(len(nodes), 1+successorCount)]
}
