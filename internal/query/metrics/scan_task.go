package metrics

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
	"ringlog/internal/storage/summary"
)

// scanTask is a run of scanProcedure.
type scanTask struct {
	resultBuilder
	summaries *memory.Cache[string, *summary.Summary]
	// candidates is sorted.
	candidates []probe.Fingerprint
	marks      []bool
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
	scanner := block.NewScanner(options)
	defer scanner.Close()
	if err := s.scanSections(ctx, scanner, sections); err != nil {
		return err
	}
	visit := func(rows *block.Rows) error { return s.visitRows(ctx, rows) }
	for index := range s.task.Records {
		err := s.task.VisitRecord(ctx, index, func(record []byte) error {
			defer s.endSource()
			return scanner.ScanRecord(record, visit)
		})
		if err != nil {
			return err
		}
	}
	if s.partial != nil {
		s.task.AddScanStats(scanner.Stats())
	}
	return nil
}

// prepareScan interprets the parameters, and removes the sections that their summaries answer from the task.
func (s *scanTask) prepareScan(ctx context.Context, config Config) (options block.ScanOptions, err error) {
	parameters, cell := s.parameters, s.parameters.Cell
	leaf, err := parameters.Leaf.parseLeaf()
	if err != nil {
		return options, err
	}
	s.matchesTies = leaf.DependsOnOrder()
	options = leaf.NewScanOptions(cell.Keys, cell.TimeRange)
	if parameters.Aggregates {
		s.partial = leaf.NewPartial(parameters.Leaf.Steps, config.getLimits(func() error { return s.task.Checkpoint(ctx) }))
	} else {
		lineFilter := options.LineFilter
		options = cell.NewScanOptions(options.Selector)
		options.SkipLines = true
		options.SkipMetadata = true
		// Candidates are few, so the coordinator filters them.
		if parameters.ProbedRange != nil {
			options.LineFilter = lineFilter
		}
	}
	if parameters.ProbedRange != nil {
		s.fingerprints = newFingerprintList()
		options.SkipIdentity = false
	}
	if len(parameters.Candidates) > 0 {
		list, err := decodeFingerprints(parameters.Candidates, 1)
		if err != nil {
			return options, err
		}
		for _, fingerprint := range listFingerprints(list) {
			s.candidates = append(s.candidates, fingerprint)
		}
	}
	if len(parameters.Summaries) > 0 {
		return options, s.countSummaries(ctx, leaf)
	}
	return options, nil
}

// selectBlocks returns the blocks to scan of each section.
func (s *scanTask) selectBlocks(ctx context.Context, options block.ScanOptions) ([][]block.Ref, error) {
	sections, err := s.task.SelectBlocks(ctx, options)
	if err != nil || len(sections) == 0 {
		return nil, err
	}
	if s.partial == nil && s.fingerprints == nil {
		for index, refs := range sections {
			sections[index] = slices.DeleteFunc(refs, func(ref block.Ref) bool {
				return len(probe.SelectTimeRange(s.candidates, ref.Info.TimeRange)) == 0
			})
		}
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
			s.endSource()
		}
		return s.visitRows(ctx, rows)
	})
	for range sections {
		s.endSource()
	}
	return err
}

func (s *scanTask) endSource() {
	if s.fingerprints != nil {
		s.fingerprints.endSource()
	}
}

func (s *scanTask) visitRows(ctx context.Context, rows *block.Rows) (err error) {
	if len(s.candidates) > 0 {
		err = s.extractCandidates(rows)
	}
	if err == nil && s.partial != nil && len(rows.Spans) > 0 {
		err = s.partial.AddRows(rows)
	}
	if err == nil && s.fingerprints != nil {
		err = s.addFingerprints(rows, *s.parameters.ProbedRange)
	}
	if err != nil {
		return err
	}
	return cmp.Or(s.checkSize(), s.task.Checkpoint(ctx))
}

// extractCandidates adds the candidates among rows to the result, and deselects them.
func (s *scanTask) extractCandidates(rows *block.Rows) error {
	s.marks = frame.ResizeZeroed(s.marks, len(rows.Timestamps))
	for _, span := range rows.Spans {
		if err := probe.MarkRows(s.marks, rows, span, s.candidates, s.matchesTies); err != nil {
			return err
		}
	}
	if !slices.Contains(s.marks, true) {
		return nil
	}
	if s.partial == nil {
		rows.KeepRows(s.marks)
	}
	if err := s.addRecord(rows, s.marks); err != nil {
		return err
	}
	for row, isCandidate := range s.marks {
		s.marks[row] = !isCandidate
	}
	rows.KeepRows(s.marks)
	return nil
}

// probeSections runs probeProcedure.
func probeSections(ctx context.Context, b *resultBuilder) error {
	list, err := decodeFingerprints(b.parameters.Candidates, 1)
	if err != nil {
		return err
	}
	set := list.buildSet()
	indexes, err := b.task.LoadIndexes(ctx, func(*block.Index) bool { return false })
	if err != nil {
		return err
	}
	var refs []block.Ref
	for position, index := range indexes {
		refs = set.AppendBlocks(refs, b.task.Sections[position].Key, index.GetBlocks())
	}
	defer b.fingerprints.endSource()
	var marks []bool
	return set.VisitCandidates(refs, b.task.NewFetchFunc(ctx), func(rows *block.Rows) error {
		if len(rows.Spans) == 0 {
			return b.task.Checkpoint(ctx)
		}
		marks = rows.MarkRows(marks)
		return cmp.Or(b.addRecord(rows, marks), b.addFingerprints(rows, model.EmptyTimeRange), b.checkSize(), b.task.Checkpoint(ctx))
	})
}
