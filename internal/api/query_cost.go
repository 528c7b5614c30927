package api

import (
	"fmt"
	"math/bits"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/query/admission"
	"ringlog/internal/query/control"
)

const (
	// A range over maxNarrowRange can list most of a large tenant's unpublished data.
	maxNarrowRange = 10 * time.Second
	// A query over more than maxSearchRange is heavy.
	maxSearchRange = 2 * time.Hour
	// A log query with a limit above maxSearchLimit is a page of an export.
	maxSearchLimit = 5000
	// A query that needs more than maxClassifiedBytes to compile is costly in itself, so it is not compiled for its
	// class.
	maxClassifiedBytes = 1 << 20
)

// queryCost is what the parameters of a read request show of its cost.
type queryCost struct {
	isLog, isMetric bool
	lineUse         pipeline.LineUse
	// rangeLength is the longer of the time range and the windows of a metric query.
	rangeLength time.Duration
	limit       int
}

// estimateQueryCost ignores invalid parameters, which the handler refuses.
func estimateQueryCost(received *parameters) (cost queryCost) {
	received.runInSlot(func() error {
		text := received.values.Get("query")
		if syntax.EstimateMemory(text) > maxClassifiedBytes {
			cost.lineUse = pipeline.LineRead
		} else if query, err := logql.Parse(text); err == nil && query.Log != nil {
			cost.isLog, cost.lineUse = true, query.Log.GetLineUse()
		} else if err == nil {
			cost.isMetric = true
			for _, leaf := range query.Metric.Leaves() {
				window := leaf.GetTimeRange(logql.Steps{Start: received.now, End: received.now})
				cost.rangeLength = max(cost.rangeLength, time.Unix(0, window.Max).Sub(time.Unix(0, window.Min)))
				cost.lineUse = max(cost.lineUse, leaf.Pipeline.GetLineUse())
			}
		}
		return nil
	})
	p := *received
	end := p.getTime("end", p.now)
	start := p.getTime("start", p.getTimeBefore(min(end, p.now), defaultQueryRange))
	cost.rangeLength = max(cost.rangeLength, time.Unix(0, end).Sub(time.Unix(0, start)))
	cost.limit = p.getInteger("limit", defaultLogLimit, 1)
	return cost
}

func (c queryCost) getClass() admission.Class {
	switch {
	case c.rangeLength <= maxNarrowRange && c.lineUse != pipeline.LineRead:
		return admission.ClassNarrow
	case c.rangeLength > maxSearchRange || c.limit > maxSearchLimit:
		return admission.ClassLong
	case c.lineUse == pipeline.LineRead:
		return admission.ClassParsing
	}
	return admission.ClassSearch
}

// formatKind returns the kind for admission.Gate.Enqueue. It has no selector and no text, since a backlog makes all
// queries of one form slow, and their number must stay small. Ranges within about a factor of 4 count as equal.
func (c queryCost) formatKind(route string) string {
	return fmt.Sprint(route, c.isMetric, c.lineUse, bits.Len64(uint64(c.rangeLength/time.Minute))/2)
}

func (c queryCost) getPriority() control.Priority {
	switch {
	case c.rangeLength > maxSearchRange || c.isMetric && c.lineUse == pipeline.LineRead:
		return control.PriorityHeavy
	case c.getClass() == admission.ClassNarrow:
		return control.PriorityUrgent
	}
	return control.PriorityNormal
}
