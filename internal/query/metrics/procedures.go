package metrics

import (
	"context"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/status"
	"ringlog/internal/storage/summary"
	"ringlog/internal/transport"
)

const (
	scanProcedure wire.Procedure[scanParameters, scanResult] = transport.ProcedureScanMetrics
	// probeProcedure is stepIdentify for objects of the base. Its Candidates have keys.
	probeProcedure wire.Procedure[scanParameters, scanResult] = transport.ProcedureProbeMetrics
)

// step is what scanProcedure does with the selected entries of its sources.
type step uint8

const (
	// stepAggregateOthers returns the Partial of all but Duplicates.
	stepAggregateOthers step = iota
	// stepList returns their Fingerprints and, unless the leaf depends on order, their Partial.
	stepList
	// stepIdentify returns the Copies of those whose fingerprints are among Candidates.
	stepIdentify
	// stepAggregateDuplicates returns the Partial of Duplicates.
	stepAggregateDuplicates
	// stepListParts returns their Parts, and stepHashParts includes the sums of those.
	stepListParts
	stepHashParts
	// stepAggregateParts returns the Partial of those in Parts.
	stepAggregateParts
)

// leafName identifies a partial aggregate.
type leafName struct {
	Query logql.Canonical `cbor:"1,keyasint"`
	Index int             `cbor:"2,keyasint"`
	Steps logql.Steps     `cbor:"3,keyasint"`
	// Filters selects the series of one pass.
	Filters []metric.SeriesFilter `cbor:"4,keyasint,omitempty"`
	// IsReduced means that the query runs again in passes if the leaf exceeds its limits.
	IsReduced bool `cbor:"5,keyasint,omitempty"`
	// SkipsCachedResults is as in Request.
	SkipsCachedResults bool `cbor:"6,keyasint,omitempty"`
	// HasCounterOrder is always true. Without it, a worker of the previous release omits the entry order of rate_counter.
	HasCounterOrder bool `cbor:"7,keyasint,omitempty" since:"2"`
}

func (n leafName) parseLeaf() (*logql.Leaf, error) {
	parsed, err := logql.ParseCanonical(n.Query)
	if err != nil {
		return nil, err
	}
	if parsed.Metric == nil || n.Index < 0 || n.Index >= len(parsed.Metric.Leaves()) {
		return nil, status.Errorf(status.InvalidArgument, "query has no leaf with index %d", n.Index)
	}
	return parsed.Metric.Leaves()[n.Index], n.Steps.Validate()
}

type scanParameters struct {
	Leaf leafName  `cbor:"1,keyasint"`
	Cell wire.Cell `cbor:"2,keyasint"`
	Step step      `cbor:"3,keyasint,omitempty"`
	// Summaries, if not empty, locates the summary of each section. A length of 0 means that there is none.
	Summaries []block.Extent `cbor:"4,keyasint,omitempty"`
	// ProbedRange holds the timestamps whose Fingerprints need keys.
	ProbedRange model.TimeRange `cbor:"5,keyasint"`
	// Candidates is an encoded deduplicate.FingerprintList with one source.
	Candidates []byte `cbor:"6,keyasint,omitempty"`
	// Duplicates is a result of deduplicate.EncodeCopies. It is a multiset: each element stands for at most one stored copy.
	Duplicates []byte `cbor:"7,keyasint,omitempty"`
	// MaxListedBytes ends the task when ListedBytes exceeds it. The result then has only that, MiddleKey and Origins.
	MaxListedBytes int64 `cbor:"8,keyasint,omitempty"`
	// CachesMatches, if not empty, says for each section whether the worker should keep its matchList.
	CachesMatches []bool `cbor:"9,keyasint,omitempty"`
	// Shard restricts Cell.
	Shard deduplicate.Shard `cbor:"10,keyasint"`
	// Sum, if not empty, is SumRequest.Parameters, and replaces Leaf.
	Sum []byte `cbor:"11,keyasint,omitempty"`
	// Parts is a result of deduplicate.EncodeParts. Its parts are disjoint.
	Parts []byte `cbor:"12,keyasint,omitempty"`
	// IsBase means that the sources are objects of the base, and Cell is the whole scope of Leaf.
	IsBase bool `cbor:"13,keyasint,omitempty"`
}

type scanResult struct {
	Partial []byte `cbor:"1,keyasint,omitempty"`
	// Fingerprints is an encoded deduplicate.FingerprintList with the sources that the task has read.
	Fingerprints []byte `cbor:"2,keyasint,omitempty"`
	// Copies is a result of deduplicate.EncodeCopies.
	Copies []byte `cbor:"3,keyasint,omitempty"`
	// ListedBytes is the memory of Fingerprints, Copies and Parts on the coordinator.
	ListedBytes int64 `cbor:"4,keyasint,omitempty"`
	// MiddleKey is a key of the cell that divides the task's entries. It is set if ListedBytes is positive.
	MiddleKey model.StreamKey `cbor:"5,keyasint,omitempty"`
	// Origins bounds the origins of the listed entries, if those have one timestamp.
	Origins deduplicate.OriginRange `cbor:"6,keyasint,omitzero"`
	// Parts is a result of deduplicate.EncodeParts.
	Parts []byte `cbor:"7,keyasint,omitempty"`
	// LimitMessage, if not empty, is the text of the *metric.LimitError that ended the task, and the only field.
	LimitMessage string `cbor:"20,keyasint,omitempty"`
}

// RegisterProcedures makes w run the tasks of metric queries.
func RegisterProcedures(w *worker.Worker, config Config) {
	summaries := memory.NewCache[string, *summary.Summary](config.Memory)
	matchCache := memory.NewCache[matchKey, *matchList](config.Memory)
	aggregates := memory.NewCache[aggregateKey, *metric.Fragment](config.Memory)
	blockOrigins := memory.NewCache[blockKey, []uint64](config.Memory)
	worker.Handle(w, scanProcedure, func(ctx context.Context, task *worker.Task, parameters *scanParameters) (scanResult, error) {
		s := &scanTask{
			resultBuilder: resultBuilder{task: task, parameters: parameters, blockOrigins: blockOrigins},
			summaries:     summaries, matchCache: matchCache, aggregates: aggregates, newMatches: map[*snapshot.Section]*matchList{},
		}
		// The task may be run again, and then needs the sections that summaries have answered.
		sections := task.Sections
		defer func() { task.Sections = sections }()
		return s.buildResult(s.scanSources(ctx, config))
	})
	worker.Handle(w, tableProcedure, func(ctx context.Context, task *worker.Task, parameters *tableParameters) (tableResult, error) {
		return runTableTask(ctx, task, parameters, config)
	})
	worker.Handle(w, probeProcedure, func(ctx context.Context, task *worker.Task, parameters *scanParameters) (scanResult, error) {
		p := &probeTask{resultBuilder: resultBuilder{task: task, parameters: parameters, blockOrigins: blockOrigins}}
		return p.buildResult(p.probeSections(ctx))
	})
}
