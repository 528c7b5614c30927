package metrics

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/query/plan"
	"ringlog/internal/recovery"
	"ringlog/internal/storage/probe"
)

// comparison is the state of the second round trip.
type comparison struct {
	// sources is those of the cell's batches, in order. lists has their fingerprints.
	sources []plan.Source
	lists   []*fingerprintList
	// shared holds, for each of sources, its fingerprints that another one has too.
	shared [][]probe.Fingerprint
	// probed is the objects of the base within whose bounds router has a fingerprint.
	probed []plan.Source
	router *probeRouter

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
	var duplicates [][]entryCopy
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
		parameters.Duplicates = encodeCopies(slices.Concat(getElements(duplicates, indexes)...))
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
			batch.list, err = decodeFingerprints(batch.Fingerprints, len(batch.sources))
			batch.Fingerprints = nil
		}
		if err := cmp.Or(err, checkpoint()); err != nil {
			return err
		}
		m.sources = append(m.sources, batch.sources...)
		m.lists = append(m.lists, batch.list)
	}
	m.router = newProbeRouter(m.lists)
	m.probed = slices.DeleteFunc(m.probed, func(source plan.Source) bool { return !m.router.overlapsObject(source.Section.Object) })
	m.shared, err = findSharedFingerprints(m.lists, checkpoint)
	return err
}

// identifyCandidates sets the batches of m.
func (c *cellQuery) identifyCandidates(ctx context.Context, m *comparison) error {
	group, ctx := recovery.NewGroup(ctx)
	group.Go(func() (err error) {
		job := plan.Job[scanParameters, scanResult]{Procedure: probeProcedure, Sources: m.probed, IsLight: true}
		m.baseBatches, err = c.scatterTasks(ctx, job, func(indexes []int, parameters *scanParameters) {
			parameters.Candidates = m.router.selectEntries(getElements(m.probed, indexes)).encode()
		})
		return err
	})
	group.Go(func() (err error) {
		job, shared := newSparseJob(m.sources, m.shared)
		m.overlayBatches, err = c.scatterTasks(ctx, job, func(indexes []int, parameters *scanParameters) {
			list := newFingerprintList()
			for _, fingerprint := range slices.Concat(getElements(shared, indexes)...) {
				list.add(fingerprint, noKey)
			}
			list.endSource()
			parameters.Step = stepIdentify
			parameters.Candidates = list.encode()
		})
		return err
	})
	return group.Wait()
}

// listDuplicates returns, for each of m.sources, the copies that it must not count if it has them.
func (m *comparison) listDuplicates() [][]entryCopy {
	duplicates := make([][]entryCopy, len(m.sources))
	m.addBaseCopies(duplicates)
	if len(m.overlayBatches) == 0 {
		return duplicates
	}
	indexes := make(map[plan.Source]int, len(m.sources))
	for index, source := range m.sources {
		indexes[source] = index
	}
	// firstCopies holds the copy of each entry that precedes the others seen so far. Its Source is an index in m.sources.
	firstCopies := map[probe.Digest]*entryCopy{}
	for _, batch := range m.overlayBatches {
		for index := range batch.copies {
			later := &batch.copies[index]
			later.Source = indexes[batch.sources[later.Source]]
			first := firstCopies[later.Digest]
			if first == nil || cmp.Or(cmp.Compare(later.Arrival, first.Arrival), cmp.Compare(later.Position, first.Position)) < 0 {
				firstCopies[later.Digest] = later
				later = first
			}
			if later != nil {
				duplicates[later.Source] = append(duplicates[later.Source], *later)
			}
		}
	}
	return duplicates
}

// addBaseCopies adds each entry that the probe found to the duplicates of all sources that have its fingerprint.
func (m *comparison) addBaseCopies(duplicates [][]entryCopy) {
	type match struct {
		copies []entryCopy
		// nextSource is the first source that does not have copies in its duplicates yet.
		nextSource int
	}
	matches := map[probe.Fingerprint]*match{}
	for _, batch := range m.baseBatches {
		for _, found := range batch.copies {
			matched := matches[found.getFingerprint()]
			if matched == nil {
				matched = &match{}
				matches[found.getFingerprint()] = matched
			}
			found.Source = baseSource
			matched.copies = append(matched.copies, found)
		}
	}
	if len(matches) == 0 {
		return
	}
	filter := make(repeatFilter, len(matches))
	for fingerprint := range matches {
		index, mask := filter.locate(fingerprint)
		filter[index].seen |= mask
	}
	for source, fingerprint := range listFingerprints(m.lists...) {
		if index, mask := filter.locate(fingerprint); filter[index].seen&mask != mask {
			continue
		}
		if matched := matches[fingerprint]; matched != nil && matched.nextSource <= source {
			duplicates[source] = append(duplicates[source], matched.copies...)
			matched.nextSource = source + 1
		}
	}
}
