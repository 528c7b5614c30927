package metrics

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/memory"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/storage/probe"
	"ringlog/internal/storage/summary"
)

// scanTask is a run of scanProcedure.
type scanTask struct {
	resultBuilder
	dependsOnOrder, filtersByLevel bool
	// leafPartial is partial if the task has a leaf. Only such a task has summaries or cached matches.
	leafPartial *logql.Partial
	summaries   *memory.Cache[string, *summary.Summary]
	matchCache  *memory.Cache[matchKey, *matchList]
	aggregates  *memory.Cache[aggregateKey, *metric.Fragment]
	// newMatches holds the lists that the scan builds, which keep the labels that readsLabel selects.
	newMatches map[*snapshot.Section]*matchList
	readsLabel func(name []byte) bool
	candidates deduplicate.CandidateSet
	// duplicateCounts holds the elements of Duplicates that have not been found yet.
	duplicateCounts map[deduplicate.Copy]int
	// baseCopies holds those of them that the base has.
	baseCopies map[probe.Digest]*deduplicate.Copy
	marks      []bool
	// countedParts holds the elements of Parts. Each Source is that of the rows that the task has kept for it.
	countedParts map[attemptKey][]deduplicate.PushPart
}

func (s *scanTask) scanSources(ctx context.Context, config Config) error {
	options, err := s.prepareScan(ctx, config)
	if err != nil {
		return err
	}
	sections, err := s.selectBlocks(ctx, options)
	if err != nil {
		return err
	}
	scanner := s.task.NewScanner(options)
	defer scanner.Close()
	if err := s.scanSections(ctx, scanner, sections); err != nil {
		return err
	}
	s.cacheMatches()
	visit := func(rows *block.Rows) error { return s.visitRows(ctx, rows) }
	for index := range s.task.Records {
		isRead, err := s.task.ScanRecord(ctx, scanner, index, visit)
		if err != nil {
			return err
		}
		if isRead {
			s.endSource()
		}
	}
	if s.partial != nil && !s.readsOnlyCandidates() {
		s.task.AddScanStats(scanner.Stats())
	}
	return nil
}

// prepareScan interprets the parameters, and removes the sections that need no scan from the task.
func (s *scanTask) prepareScan(ctx context.Context, config Config) (options block.ScanOptions, err error) {
	parameters, cell := s.parameters, s.parameters.Cell
	checkpoint := func() error { return s.task.Checkpoint(ctx) }
	var leaf *logql.Leaf
	if len(parameters.Sum) > 0 {
		s.partial, options, err = config.NewSum(ctx, s.task, parameters.Sum, cell)
	} else if leaf, err = parameters.Leaf.parseLeaf(); err == nil {
		s.dependsOnOrder, s.filtersByLevel = leaf.DependsOnOrder(), leaf.Pipeline.FiltersByLevel()
		s.leafPartial = newTaskPartial(s.task, &parameters.Leaf, leaf, config, checkpoint)
		s.partial, options = s.leafPartial, leaf.NewScanOptions(cell.Keys, cell.TimeRange)
	}
	if err != nil {
		return options, err
	}
	if parameters.Step == stepIdentify || s.listsParts() || parameters.Step == stepList && s.dependsOnOrder {
		options = block.ScanOptions{
			Selector: options.Selector, KeyRange: cell.Keys, TimeRange: cell.TimeRange, LineFilter: options.LineFilter,
			SkipLines: true, SkipMetadata: true,
		}
		s.partial = nil
	}
	options.Checkpoint, options.UsesCachedMatches = checkpoint, leaf != nil && !parameters.Leaf.SkipsCachedResults
	if parameters.Step != stepAggregateOthers {
		options.SkipIdentity = false
	}
	if parameters.Step == stepList {
		s.fingerprints = deduplicate.NewFingerprintList()
	}
	if err := cmp.Or(s.decodeCandidates(), s.decodeCountedParts()); err != nil {
		return options, err
	}
	if s.readsOnlyCandidates() {
		options.Timestamps = s.candidates.Timestamps
	}
	// Only Partial.AddRows loads timestamps on demand.
	options.SkipTimes = leaf != nil && len(s.candidates.Sorted)+len(parameters.CachesMatches) == 0 && !s.dependsOnOrder
	if len(parameters.CachesMatches) > 0 {
		err = s.countCachedMatches(leaf)
	} else if len(parameters.Summaries) > 0 {
		err = s.countSummaries(ctx, leaf)
	}
	if err != nil || leaf == nil {
		return options, err
	}
	return options, s.mergeCachedAggregates(newTaskPartial(s.task, &parameters.Leaf, leaf, config, checkpoint))
}

func (s *scanTask) decodeCandidates() error {
	var fingerprints []probe.Fingerprint
	if s.parameters.Step == stepIdentify {
		list, err := deduplicate.DecodeFingerprints(s.parameters.Candidates, 1)
		if err != nil {
			return err
		}
		fingerprints = list.CollectFingerprints()
	}
	copies, err := deduplicate.DecodeCopies(s.parameters.Duplicates)
	if err != nil {
		return err
	}
	s.duplicateCounts = make(map[deduplicate.Copy]int, len(copies))
	s.baseCopies = map[probe.Digest]*deduplicate.Copy{}
	for index, duplicate := range copies {
		if duplicate.Source == deduplicate.BaseSource {
			s.baseCopies[duplicate.Digest], duplicate = &copies[index], duplicate.WithoutOrder()
		}
		duplicate.Source = 0
		s.duplicateCounts[duplicate]++
		fingerprints = append(fingerprints, duplicate.GetFingerprint())
	}
	s.candidates = deduplicate.NewCandidateSet(fingerprints)
	return nil
}

func (s *scanTask) listsParts() bool {
	return s.parameters.Step == stepListParts || s.parameters.Step == stepHashParts
}

// readsOnlyCandidates reports whether the other entries do not affect the result.
func (s *scanTask) readsOnlyCandidates() bool {
	return s.parameters.Step == stepIdentify || s.parameters.Step == stepAggregateDuplicates
}

// selectBlocks returns the blocks to scan of each section.
func (s *scanTask) selectBlocks(ctx context.Context, options block.ScanOptions) ([][]block.Ref, error) {
	sections, err := s.task.SelectBlocksToScan(ctx, options)
	if err != nil || len(sections) == 0 {
		return nil, err
	}
	for index, refs := range sections {
		sections[index] = slices.DeleteFunc(refs, func(ref block.Ref) bool {
			return s.isOutsideShard(ref) || s.readsOnlyCandidates() && len(probe.SelectTimeRange(s.candidates.Sorted, ref.Info.TimeRange)) == 0
		})
	}
	if longest := slices.MaxFunc(sections, func(a, b []block.Ref) int { return cmp.Compare(len(a), len(b)) }); len(longest) > 1 {
		s.middleKey = bytes.Clone(longest[len(longest)/2].Info.FirstKey)
		s.hasSectionKey = options.KeyRange.Contains(s.middleKey)
	}
	return sections, nil
}

// scanSections scans all sections at once, so that they share round trips to the bucket.
func (s *scanTask) scanSections(ctx context.Context, scanner *block.Scanner, sections [][]block.Ref) error {
	// The remaining sections begin with the block at firstBlock.
	firstBlock := 0
	err := scanner.ScanBlocks(slices.Concat(sections...), s.task.NewFetchFunc(ctx), func(rows *block.Rows) error {
		for rows.Block >= firstBlock+len(sections[0]) {
			firstBlock += len(sections[0])
			sections = sections[1:]
			if err := s.endSection(); err != nil {
				return err
			}
		}
		if err := s.cacheOrigins(sections[0][rows.Block-firstBlock], rows); err != nil {
			return err
		}
		return s.visitRows(ctx, rows)
	})
	for ; err == nil && len(sections) > 0; sections = sections[1:] {
		err = s.endSection()
	}
	return err
}

func (s *scanTask) visitRows(ctx context.Context, rows *block.Rows) error {
	err := s.keepShardRows(rows)
	if err == nil {
		err = s.selectRows(rows)
	}
	if err == nil && len(rows.Spans) > 0 && s.parameters.Step == stepIdentify {
		err = s.addCopies(rows)
	}
	if err == nil && len(rows.Spans) > 0 && s.listsParts() {
		s.parts, err = deduplicate.AppendParts(s.parts, rows, int32(s.sourceCount), s.parameters.Step == stepHashParts)
	}
	if err == nil && len(rows.Spans) > 0 && s.fingerprints != nil && s.filtersByLevel {
		// A copy that the filter rejects still makes a later one with another level a duplicate.
		err = s.addFingerprints(rows)
	}
	if err == nil && len(rows.Spans) > 0 && s.partial != nil {
		s.recordMatches(rows)
		err = s.aggregateRows(rows)
	}
	if err == nil && len(rows.Spans) > 0 && s.fingerprints != nil && !s.filtersByLevel {
		err = s.addFingerprints(rows)
	}
	if err == nil && (s.fingerprints != nil || s.parameters.Step == stepIdentify || s.listsParts()) {
		s.addOrigins(rows)
	}
	s.updateMiddleKey(rows)
	return cmp.Or(err, s.checkSize(), s.task.Checkpoint(ctx))
}

func (s *scanTask) addFingerprints(rows *block.Rows) error {
	// Whole keys get an eighth of a cell's memory. A key takes ten times as much as a fingerprint, and the probes of many streams
	// read most blocks of their services anyway.
	const listedBytesPerKeyByte = 8 * maxBatchSkew
	return s.fingerprints.AddRows(rows, s.parameters.ProbedRange, s.parameters.MaxListedBytes/listedBytesPerKeyByte)
}

// selectRows deselects the rows that the step ignores.
func (s *scanTask) selectRows(rows *block.Rows) (err error) {
	if s.parameters.Step == stepAggregateParts {
		return s.keepCountedRows(rows)
	}
	if len(s.candidates.Sorted) == 0 {
		return nil
	}
	if s.marks, err = s.candidates.MarkRows(s.marks, rows); err != nil {
		return err
	}
	if s.readsOnlyCandidates() {
		rows.KeepRows(s.marks)
	}
	if s.parameters.Step == stepIdentify || !slices.Contains(s.marks, true) {
		return nil
	}
	err = deduplicate.DescribeMarkedRows(rows, s.marks, func(row uint32, described deduplicate.Copy) {
		if s.duplicateCounts[described] == 0 {
			// If the base has the later copy, this one counts, so the level of that one is subtracted.
			if base := s.baseCopies[described.Digest]; base != nil && described.Arrival < base.Arrival {
				rows.Levels[row] = int64(base.Level)
			}
			described = described.WithoutOrder()
		}
		s.marks[row] = s.duplicateCounts[described] > 0
		if s.marks[row] {
			s.duplicateCounts[described]--
		}
	})
	for row, isDuplicate := range s.marks {
		s.marks[row] = isDuplicate == (s.parameters.Step == stepAggregateDuplicates)
	}
	rows.KeepRows(s.marks)
	return err
}
