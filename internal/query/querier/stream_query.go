package querier

import (
	"context"
	"maps"
	"slices"
	"sync"

	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
)

// projection is what a stream query collects from each selected stream.
type projection uint8

const (
	projectLabelNames projection = iota
	projectLabelValue
	projectKey
	// projectKeyHash serves to count streams, and projectValueHashes to count the values of each label.
	projectKeyHash
	projectValueHashes
	projectVolume
)

// GetLabelNames returns the sorted names of the selected streams' labels.
func (q *Querier) GetLabelNames(ctx context.Context, request StreamRequest) ([]string, error) {
	set, _, err := q.queryStreams(ctx, "labels", request, valueParameters{Projection: projectLabelNames})
	return set.getSortedValues(), err
}

// GetLabelValues returns the sorted values that the label name has in the selected streams.
func (q *Querier) GetLabelValues(ctx context.Context, request StreamRequest, name string) ([]string, error) {
	set, _, err := q.queryStreams(ctx, "label_values", request, valueParameters{Projection: projectLabelValue, LabelName: name})
	return set.getSortedValues(), err
}

// GetSeries returns the sorted label sets of the selected streams.
func (q *Querier) GetSeries(ctx context.Context, request StreamRequest) ([]model.Labels, error) {
	set, _, err := q.queryStreams(ctx, "series", request, valueParameters{Projection: projectKey})
	series := make([]model.Labels, 0, len(set.values))
	for key := range set.values {
		series = append(series, model.StreamKey(key).Labels())
	}
	slices.SortFunc(series, model.CompareLabels)
	return series, err
}

// GetIndexStats counts the selected data without reading lines. It counts every stored copy of an entry.
func (q *Querier) GetIndexStats(ctx context.Context, request StreamRequest) (IndexStats, error) {
	set, _, err := q.queryStreams(ctx, "stats", request, valueParameters{Projection: projectKeyHash})
	if streams := set.sketches[streamsSketchName]; streams != nil {
		set.stats.StreamCount = streams.EstimateCount()
	}
	return set.stats, err
}

// GetLabelCardinalities returns, by label name, the number of values in the selected streams. A number above
// distinct.ExactCount is an estimate.
func (q *Querier) GetLabelCardinalities(ctx context.Context, request StreamRequest) (map[string]int64, error) {
	set, _, err := q.queryStreams(ctx, "label_cardinalities", request, valueParameters{Projection: projectValueHashes})
	cardinalities := make(map[string]int64, len(set.sketches))
	for name, sketch := range set.sketches {
		cardinalities[name] = sketch.EstimateCount()
	}
	return cardinalities, err
}

// valueParameters asks for the projection of the streams of Selector in Cell, in either Sections or Records.
type valueParameters struct {
	Projection projection          `cbor:"1,keyasint"`
	LabelName  string              `cbor:"2,keyasint"`
	Volume     volumeParameters    `cbor:"3,keyasint"`
	Selector   string              `cbor:"4,keyasint"`
	Cell       cell                `cbor:"5,keyasint"`
	Sections   []*snapshot.Section `cbor:"6,keyasint"`
	Records    *recordBatch        `cbor:"7,keyasint"`
}

func (q *Querier) queryStreams(
	ctx context.Context, kind string, request StreamRequest, template valueParameters,
) (result valueSet, statistics Statistics, err error) {
	selectors := request.Selectors
	if len(selectors) == 0 {
		selectors = []model.Selector{nil}
	}
	statistics, err = q.runQuery(ctx, kind, request.Tenant, func(ctx context.Context, running *query) error {
		set := newValueSet()
		for _, selector := range selectors {
			template.Selector = formatSelector(selector)
			template.Cell = newScope(selector, q.clampToRetention(request.Tenant, request.TimeRange))
			if err := running.collectAllValues(ctx, template, &set); err != nil {
				return err
			}
		}
		result = set
		return nil
	})
	return result, statistics, err
}

// collectAllValues adds the projection of every source of template.Cell to set.
func (q *query) collectAllValues(ctx context.Context, template valueParameters, set *valueSet) error {
	sources, err := q.trackSources(ctx, template.Cell)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	finishedSections, finishedRecords := map[string]bool{}, map[quorum.RecordKey]bool{}
	return sources.RunWithReplans(ctx, func(taken *snapshot.Snapshot) error {
		sections := slices.DeleteFunc(slices.Collect(maps.Values(taken.Sections)),
			func(listed *snapshot.Section) bool { return finishedSections[listed.Key] })
		records := slices.DeleteFunc(slices.Clone(taken.Records),
			func(record *quorum.ListedRecord) bool { return finishedRecords[record.GetKey()] })
		group, groupContext := q.newTaskGroup(ctx)
		startTask := func(nodes []ring.Node, sections []*snapshot.Section, records *recordBatch) {
			group.Go(func() error {
				parameters := template
				parameters.Sections, parameters.Records = sections, records
				result, err := collectValuesProcedure.call(groupContext, q, nodes, &parameters)
				if err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				for _, listed := range sections {
					finishedSections[listed.Key] = true
				}
				if records != nil {
					for _, record := range records.records {
						finishedRecords[record.GetKey()] = true
					}
				}
				set.merge(result)
				return q.reserveResultMemory(set.size)
			})
		}
		for _, grouped := range q.batchRecords(taken, records) {
			startTask(grouped.Holders, nil, grouped)
		}
		for _, grouped := range q.batchSections(sections) {
			startTask(q.getCandidates(grouped.group), grouped.items, nil)
		}
		return group.Wait()
	})
}
