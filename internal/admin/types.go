// Package admin holds the messages of the operator endpoints, a client for them, and their text output.
package admin

import (
	"time"

	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

// ConfirmParameter must be "true" in a request that can lose data.
const ConfirmParameter = "confirm"

// Bucket describes the bucket of a node.
type Bucket struct {
	// URL is the node's --bucket.
	URL string `json:"url"`
}

// FlushResult is the outcome of flushing a whole cluster.
type FlushResult struct {
	FlushedNodeCount int `json:"flushed_node_count"`
	// SkippedNodes holds the cause for each node that did not flush. Its peers flushed every acknowledged line.
	SkippedNodes map[model.NodeID]string `json:"skipped_nodes,omitempty"`
}

// Tenant describes the settings of one tenant.
type Tenant struct {
	ID string `json:"id"`
	// State is that of Lifecycle.
	State string `json:"state"`
	// Limits holds the effective value of every key.
	Limits tenant.Overrides `json:"limits"`
	// Overrides holds the values that were set through the operator endpoints.
	Overrides tenant.Overrides `json:"overrides"`
	// Cutoffs holds, for each selector, the time up to which lines have expired under an earlier, shorter retention.
	Cutoffs []Cutoff `json:"cutoffs,omitempty"`
	// ShardSize is the number of partitions that take the tenant's writes, or 0 before the first ring.
	ShardSize int `json:"shard_size"`
}

// Cutoff selects the lines up to Time of the streams that match Selector and none of ExemptSelectors.
type Cutoff struct {
	Selector        string    `json:"selector"`
	ExemptSelectors []string  `json:"exempt_selectors,omitempty"`
	Time            time.Time `json:"time"`
}

// TenantList describes the tenants that have settings, tokens or lines.
type TenantList struct {
	// Default applies to all other tenants. It has no ID.
	Default Tenant   `json:"default"`
	Tenants []Tenant `json:"tenants"`
	// UnreachableNodes may hold the only lines of further tenants.
	UnreachableNodes []model.NodeID `json:"unreachable_nodes,omitempty"`
}
