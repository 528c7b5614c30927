package metrics

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/storage/probe"
)

// compareCandidates runs the second and the third round trip, and adds the cell to the leaf's partials.
func (c *cellQuery) compareCandidates(ctx context.Context, probed []plan.Source) error {
	var sources []plan.Source
	var lists []*fingerprintList
	var router *probeRouter
	err := c.runStep(ctx, c.heldBytes, func(checkpoint func() error) (err error) {
		for _, batch := range c.batches {
			if batch.list == nil {
				batch.list, err = decodeFingerprints(batch.Fingerprints, len(batch.sources))
				batch.Fingerprints = nil
			}
			if err := cmp.Or(err, checkpoint()); err != nil {
				return err
			}
			sources = append(sources, batch.sources...)
			lists = append(lists, batch.list)
		}
		router = newProbeRouter(lists)
		probed = slices.DeleteFunc(probed, func(source plan.Source) bool { return !router.overlapsObject(source.Section.Object) })
		return nil
	})
	if err != nil {
		return err
	}
	probes, err := c.scatterTasks(ctx, plan.Job[scanParameters, scanResult]{
		Procedure: probeProcedure, Sources: probed, MinBatchWeight: headBatchWeight,
	}, func(indexes []int, parameters *scanParameters) {
		parameters.Candidates = router.selectEntries(getSources(probed, indexes)).encode()
	})
	if err != nil {
		return err
	}
	var candidates [][]probe.Fingerprint
	err = c.runStep(ctx, c.heldBytes, func(checkpoint func() error) (err error) {
		for _, batch := range probes {
			if batch.list, err = decodeFingerprints(batch.Fingerprints, 1); err != nil {
				return err
			}
			lists = append(lists, batch.list)
		}
		// The blocks of a joined object are not in order, so only the merge can order their ties.
		mergesBlocks := func(source int) bool {
			return c.leaf.DependsOnOrder() && sources[source].Section != nil && sources[source].Section.IsJoined
		}
		candidates, err = findSharedFingerprints(lists, mergesBlocks, checkpoint)
		return err
	})
	if err != nil {
		return err
	}
	reads, err := c.readCandidates(ctx, sources, candidates)
	if err != nil {
		return err
	}
	return c.addBatches(ctx, slices.Concat(c.batches, probes, reads))
}

// readCandidates reads the entries of each of sources that have its candidates as fingerprints.
func (c *cellQuery) readCandidates(ctx context.Context, sources []plan.Source, candidates [][]probe.Fingerprint) ([]*scannedBatch, error) {
	job := plan.Job[scanParameters, scanResult]{Procedure: scanProcedure, Sources: sources}
	if !c.leaf.DependsOnOrder() {
		job = plan.Job[scanParameters, scanResult]{Procedure: scanProcedure, MinBatchWeight: headBatchWeight}
		for index, source := range sources {
			if len(candidates[index]) > 0 {
				candidates[len(job.Sources)] = candidates[index]
				job.Sources = append(job.Sources, source)
			}
		}
	}
	return c.scatterTasks(ctx, job, func(indexes []int, parameters *scanParameters) {
		var fingerprints []probe.Fingerprint
		for _, index := range indexes {
			fingerprints = append(fingerprints, candidates[index]...)
		}
		slices.SortFunc(fingerprints, probe.CompareFingerprints)
		list := newFingerprintList()
		for _, fingerprint := range fingerprints {
			list.add(fingerprint, noKey)
		}
		list.endSource()
		parameters.Aggregates = c.leaf.DependsOnOrder()
		parameters.Candidates = list.encode()
	})
}

func (c *cellQuery) addBatches(ctx context.Context, batches []*scannedBatch) error {
	var records []block.Source
	var recordBytes int64
	for _, batch := range batches {
		for _, record := range batch.Records {
			records = append(records, block.NewRecordSource(record))
			recordBytes += int64(len(record))
		}
		if batch.Partial == nil {
			continue
		}
		if err := c.mergePartial(ctx, batch.Partial); err != nil {
			return err
		}
	}
	return c.updatePartials(ctx, recordBytes, func() error { return c.mergeRecords(records) })
}

// mergeRecords adds the distinct entries of records if the workers have left them out, and else notes the surplus copies.
func (c *cellQuery) mergeRecords(records []block.Source) (err error) {
	options := block.ScanOptions{TimeRange: model.AllTime}
	if !c.leaf.DependsOnOrder() {
		options.OnDuplicate = func(key model.StreamKey, entry *model.Entry) {
			err = cmp.Or(err, c.surplus.Add(model.Run{Key: key, Entries: []model.Entry{*entry}}))
		}
	}
	merged := block.Merge(records, options)
	defer merged.Close()
	for err == nil && merged.Next() {
		if c.leaf.DependsOnOrder() {
			err = c.total.Add(merged.Run())
		}
		err = cmp.Or(err, c.checkpoint())
	}
	return cmp.Or(err, merged.Err())
}
