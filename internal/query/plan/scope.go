package plan

import (
	"context"

	"ringlog/internal/model"
	"ringlog/internal/query/wire"
)

// Settings is a node's copy of the tenants' settings, as in tenant.Registry.
type Settings interface {
	IsCurrent() bool
	EnsureCurrent(ctx context.Context) error
}

// GetScope returns a cell that contains every entry that selector matches in timeRange, unless it has expired. It fails
// if a retention that may be outdated would shorten timeRange.
func (c *Coordinator) GetScope(ctx context.Context, tenant string, selector model.Selector, timeRange model.TimeRange) (wire.Cell, error) {
	if c.config.Settings != nil && c.ApplyRetention(tenant, timeRange) != timeRange {
		if err := c.config.Settings.EnsureCurrent(ctx); err != nil {
			return wire.Cell{}, err
		}
	}
	return wire.NewCell(selector, c.ApplyRetention(tenant, timeRange)), nil
}

// GetTailScope is GetScope for a live tail, which must go on without the bucket. It ignores a retention that may be outdated,
// so that the tail can report the entries which that hides.
func (c *Coordinator) GetTailScope(tenant string, selector model.Selector, timeRange model.TimeRange) wire.Cell {
	if c.config.Settings == nil || c.config.Settings.IsCurrent() {
		timeRange = c.ApplyRetention(tenant, timeRange)
	}
	return wire.NewCell(selector, timeRange)
}

// ApplyRetention shortens timeRange by this node's copy of the retention.
func (c *Coordinator) ApplyRetention(tenant string, timeRange model.TimeRange) model.TimeRange {
	if retention := c.config.GetRetention(tenant); retention > 0 {
		timeRange.Min = max(timeRange.Min, c.config.Clock.GetEarliestTime().UnixNano()-int64(retention))
	}
	return timeRange
}
