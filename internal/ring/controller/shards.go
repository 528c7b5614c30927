package controller

import (
	"math"

	"ringlog/internal/ring"
)

// burstFactor is the multiple of its baseline that a tenant's shard must absorb (P4).
const burstFactor = 10

// Baselines holds the tenants' baselines in raw bytes per second. The controller does not modify Tenants.
type Baselines struct {
	Default int64
	Tenants map[string]int64
}

// sizeShards returns a placement that has only its shard sizes. They are capped at partitionCount, so that a change
// of a baseline that cannot change a shard does not change the ring.
func (c *Controller) sizeShards(baselines Baselines, partitionCount int) *ring.Placement {
	getSize := func(baseline int64) int {
		size := math.Ceil(burstFactor * float64(baseline) / float64(c.config.PartitionBytesPerSecond))
		return int(max(ring.MinShardSize, min(size, float64(partitionCount))))
	}
	placement := &ring.Placement{DefaultShardSize: getSize(baselines.Default), ShardSizes: map[string]int{}}
	for tenant, baseline := range baselines.Tenants {
		if size := getSize(baseline); size != placement.DefaultShardSize {
			placement.ShardSizes[tenant] = size
		}
	}
	return placement
}

// requiresResizing reports whether the shard sizes of target justify replacing those of current. Every node decodes the whole
// list at each change of the ring, so new small tenants keep the default size until they would lengthen the list by a tenth.
func requiresResizing(current, target *ring.Placement) bool {
	const listedTenantsPerDeferral = 10
	keptCount := 0
	for tenant, size := range target.ShardSizes {
		if currentSize, isListed := current.ShardSizes[tenant]; size == currentSize {
			keptCount++
		} else if isListed || size > current.DefaultShardSize {
			return true
		}
	}
	deferredCount := len(target.ShardSizes) - keptCount
	return target.DefaultShardSize != current.DefaultShardSize || keptCount < len(current.ShardSizes) || deferredCount*listedTenantsPerDeferral > keptCount
}
