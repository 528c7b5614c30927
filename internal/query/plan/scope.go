package plan

import (
	"context"

	"ringlog/internal/model"
	"ringlog/internal/query/wire"
)

// Settings is a node's copy of the tenants' settings, as in propagation.Service.
type Settings interface {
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

// ListRetained calls list with the time range that the retention leaves to a live tail. It calls list again if this node's
// retention was outdated, so the last call covers every entry that was accepted before the first.
func (c *Coordinator) ListRetained(ctx context.Context, tenant string, list func(model.TimeRange) error) error {
	retention := c.config.GetRetention(tenant)
	if err := list(c.ApplyRetention(tenant, model.AllTime)); err != nil || c.config.Settings == nil {
		return err
	}
	if err := c.config.Settings.EnsureCurrent(ctx); err != nil || c.config.GetRetention(tenant) == retention {
		return err
	}
	return list(c.ApplyRetention(tenant, model.AllTime))
}

// GetTailScope is GetScope for the sources that ListRetained has listed, which has checked the retention already.
func (c *Coordinator) GetTailScope(tenant string, selector model.Selector, timeRange model.TimeRange) wire.Cell {
	return wire.NewCell(selector, c.ApplyRetention(tenant, timeRange))
}

// ApplyRetention shortens timeRange by this node's copy of the retention.
func (c *Coordinator) ApplyRetention(tenant string, timeRange model.TimeRange) model.TimeRange {
	if retention := c.config.GetRetention(tenant); retention > 0 {
		timeRange.Min = max(timeRange.Min, c.config.Clock.GetEarliestTime().UnixNano()-int64(retention))
	}
	return timeRange
}
