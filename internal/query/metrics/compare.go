package metrics

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/plan"
	"ringlog/internal/recovery"
	"ringlog/internal/storage/probe"
)

// comparison is the state of the second round trip.
type comparison struct {
	// sources is those of the cell's batches, in order. lists has their fingerprints.
	sources []plan.Source
	lists   []*deduplicate.FingerprintList
	// shared holds, for each of sources, its fingerprints that another one has too.
	shared [][]probe.Fingerprint
	// probed is the objects of the base within whose bounds router has a fingerprint.
	probed []plan.Source
	router *deduplicate.ProbeRouter

	baseBatches, overlayBatches []*scannedBatch
}

// removeCopies runs the second and the third round trip, and adds the cell to the leaf's partials.
func (c *cellQuery) removeCopies(ctx context.Context, probed []plan.Source) error {
	compared := &comparison{probed: probed}
	if err := c.runStep(ctx, c.heldBytes.Load(), func(checkpoint func() error) error { return compared.findCandidates(c.batches, checkpoint) }); err != nil {
		return err
	}
	if err := c.identifyCandidates(ctx, compared); err != nil {
		return err
	}
	var duplicates [][]deduplicate.Copy
	err := c.runStep(ctx, countListedBytes(compared.baseBatches)+countListedBytes(compared.overlayBatches), func(func() error) error {
		duplicates = compared.listDuplicates()
		return nil
	})
	if err != nil {
		return err
	}
	job := plan.Job[scanParameters, scanResult]{Procedure: scanProcedure, Sources: compared.sources}
	lastStep, target := stepAggregateOthers, c.total
	if !c.dependsOnOrder {
		job, duplicates = newSparseJob(compared.sources, duplicates)
		lastStep, target = stepAggregateDuplicates, c.duplicates
	}
	batches, err := c.scatterTasks(ctx, job, func(indexes []int, parameters *scanParameters) {
		parameters.Step = lastStep
		parameters.Duplicates = deduplicate.EncodeCopies(slices.Concat(getElements(duplicates, indexes)...))
	})
	if err != nil {
		return err
	}
	return cmp.Or(c.mergeBatches(ctx, c.total, c.batches), c.mergeBatches(ctx, target, batches))
}

// newSparseJob returns the scan of those sources that have items, and the items of each of its sources.
func newSparseJob[Item any](sources []plan.Source, items [][]Item) (job plan.Job[scanParameters, scanResult], selected [][]Item) {
	job = plan.Job[scanParameters, scanResult]{Procedure: scanProcedure, IsLight: true}
	for index, source := range sources {
		if len(items[index]) > 0 {
			job.Sources = append(job.Sources, source)
			selected = append(selected, items[index])
		}
	}
	return job, selected
}

func (m *comparison) findCandidates(batches []*scannedBatch, checkpoint func() error) (err error) {
	for _, batch := range batches {
		if batch.list == nil {
			batch.list, err = deduplicate.DecodeFingerprints(batch.Fingerprints, len(batch.sources))
			batch.Fingerprints = nil
		}
		if err := cmp.Or(err, checkpoint()); err != nil {
			return err
		}
		m.sources = append(m.sources, batch.sources...)
		m.lists = append(m.lists, batch.list)
	}
	m.router = deduplicate.NewProbeRouter(m.lists)
	m.probed = slices.DeleteFunc(m.probed, func(source plan.Source) bool { return !m.router.OverlapsObject(source.Section.Object) })
	m.shared, err = deduplicate.FindSharedFingerprints(m.lists, checkpoint)
	return err
}

// identifyCandidates sets the batches of m.
func (c *cellQuery) identifyCandidates(ctx context.Context, m *comparison) error {
	group, ctx := recovery.NewGroup(ctx)
	group.Go(func() (err error) {
		m.baseBatches, err = c.scatterTasks(ctx, c.newProbeJob(m), func(indexes []int, parameters *scanParameters) {
			parameters.Candidates = m.router.SelectEntries(getElements(m.probed, indexes)).Encode()
		})
		return err
	})
	group.Go(func() (err error) {
		job, shared := newSparseJob(m.sources, m.shared)
		m.overlayBatches, err = c.scatterTasks(ctx, job, func(indexes []int, parameters *scanParameters) {
			parameters.Step = stepIdentify
			parameters.Candidates = deduplicate.EncodeFingerprints(slices.Concat(getElements(shared, indexes)...))
		})
		return err
	})
	return group.Wait()
}

// listDuplicates returns, for each of m.sources, the copies that it must not count if it has them.
func (m *comparison) listDuplicates() [][]deduplicate.Copy {
	var baseCopies, overlayCopies [][]deduplicate.Copy
	for _, batch := range m.baseBatches {
		baseCopies = append(baseCopies, batch.copies)
	}
	if len(m.overlayBatches) > 0 {
		indexes := indexSources(m.sources)
		for _, batch := range m.overlayBatches {
			for index := range batch.copies {
				found := &batch.copies[index]
				found.Source = indexes[batch.sources[found.Source]]
			}
			overlayCopies = append(overlayCopies, batch.copies)
		}
	}
	return deduplicate.ListDuplicates(m.lists, baseCopies, overlayCopies)
}

func indexSources(sources []plan.Source) map[plan.Source]int {
	indexes := make(map[plan.Source]int, len(sources))
	for index, source := range sources {
		indexes[source] = index
	}
	return indexes
}
