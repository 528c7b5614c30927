// Package admin holds the messages of the operator endpoints, a client for them, and their text output.
package admin

import (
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
	// Limits holds the effective value of every key.
	Limits tenant.Overrides `json:"limits"`
	// Overrides holds the values that were set through the operator endpoints.
	Overrides tenant.Overrides `json:"overrides"`
	// ShardSize is the number of partitions that take the tenant's writes, or 0 before the first ring.
	ShardSize int `json:"shard_size"`
}

// TenantList describes the tenants that have settings of their own.
type TenantList struct {
	// Default applies to all other tenants. It has no ID.
	Default Tenant   `json:"default"`
	Tenants []Tenant `json:"tenants"`
}

// TokenRequest describes a token to create.
type TokenRequest struct {
	// Tenant is empty for an operator token.
	Tenant      string         `json:"tenant"`
	Scopes      []tenant.Scope `json:"scopes"`
	Description string         `json:"description"`
}

// CreatedToken is a new token with its credential, which cannot be retrieved later.
type CreatedToken struct {
	tenant.Token
	Credential string `json:"credential"`
}
