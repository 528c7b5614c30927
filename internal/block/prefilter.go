package block

import (
	"errors"
	"math/bits"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/textsearch"
)

// maxRequestedFrames is the number of round trips for single frames after which a block fetches all of its frames.
const maxRequestedFrames = 2

// ParsedLabelTest describes a label that the caller requires. An entry has it as a stream label, as metadata or in its line.
type ParsedLabelTest struct {
	RequiredLabel
	// Excludes returns true only if none of lines has the label.
	Excludes func(lines shred.Column) (bool, error)
	// ListValues lists the values that the lines give the label. Tests with equal sources list the same values.
	ListValues shred.ValueLister
	Source     string
}

// prefilter is the state of the first stage of ScanBlocks.
type prefilter struct {
	isPrepared, hasParsedLabel bool
	// lineRequirement is that of the line filter. valueRequirements is parallel to ScanOptions.MetadataEquals.
	lineRequirement   textsearch.Requirement
	sketchQuery       shred.SketchQuery
	valueRequirements []textsearch.Requirement
	prediction        framePrediction
	// requirementKey is that of lineRequirement, or empty if the scan caches no matches.
	requirementKey string

	// results has an element for each block of the last call of selectCandidates. matches is their memory.
	results                     []prefilterResult
	matches                     []bool
	pending, remote, candidates []int
	labelNames                  frame.Strings
}

type prefilterResult struct {
	isExcluded bool
	// matches is false for each row that failed, or nil if nothing applied to the block.
	matches []bool
	// isLineFilterApplied means that every row of matches passes the line filter.
	isLineFilterApplied bool
	readFrames          frameSet
}

func (p *prefilter) prepare(options *ScanOptions) {
	if p.isPrepared {
		return
	}
	p.isPrepared = true
	p.lineRequirement = options.getRequirement()
	p.sketchQuery = shred.NewSketchQuery(p.lineRequirement)
	p.prediction, p.requirementKey = framePrediction{}, ""
	// After a filter of metadata, only the remaining rows are searched.
	if options.Bitmaps != nil && len(options.MetadataEquals) == 0 {
		p.requirementKey = p.lineRequirement.FormatKey()
	}
	if len(p.lineRequirement) > 0 {
		p.prediction.frames = frameSet(shred.PredictSections(p.lineRequirement)) << firstLineFrame
	}
	if p.hasParsedLabel = options.ParsedLabel != nil; p.hasParsedLabel {
		requirement := options.ParsedLabel.getRequirement()
		// The test reads one field, so it needs fewer sections than a search of whole lines.
		sections := shred.PredictSections(requirement) & (1<<shred.SectionDirectory | 1<<shred.SectionIDPrefixes)
		p.prediction.frames |= 1<<frameHead | frameSet(sections)<<firstLineFrame
	}
	p.valueRequirements = p.valueRequirements[:0]
	for _, label := range options.MetadataEquals {
		requirement := label.getRequirement()
		p.valueRequirements = append(p.valueRequirements, requirement)
		p.prediction.frames |= 1<<frameNames | frameSet(shred.PredictSections(requirement))<<firstMetadataFrame
	}
}

func (p *prefilter) appliesTo(info *Info) bool {
	return p.appliesToLines(info) || p.appliesToMetadata(info) || p.appliesToParsedLabel(info)
}

func (p *prefilter) appliesToParsedLabel(info *Info) bool {
	return p.hasParsedLabel && info.hasFrame(firstLineFrame)
}

func (p *prefilter) appliesToLines(info *Info) bool {
	return len(p.lineRequirement) > 0 && info.hasFrame(firstLineFrame)
}

func (p *prefilter) appliesToMetadata(info *Info) bool {
	return len(p.valueRequirements) > 0 && info.hasFrame(frameNames)
}

// selectCandidates returns those of the consecutive indexes whose blocks may have a selected row.
func (s *Scanner) selectCandidates(source *batchSource, indexes []int) ([]int, error) {
	p := &s.prefilter
	p.results = frame.ResizeZeroed(p.results, len(indexes))
	p.matches = p.matches[:0]
	p.pending, p.remote = p.pending[:0], p.remote[:0]
	for position, index := range indexes {
		if block := &source.blocks[index]; s.excludeByCaches(block) {
			p.results[position].isExcluded = true
		} else if p.appliesTo(block.Info) && block.getMissingFrames(prefixFrames) == 0 {
			p.pending = append(p.pending, index)
		} else if p.appliesTo(block.Info) {
			p.remote = append(p.remote, index)
		}
	}
	// The blocks with a search prefix come first, and get no predicted frames, because most of them need nothing else.
	prefixCount := len(p.pending)
	p.pending = append(p.pending, p.remote...)
	source.isDeferring = true
	// A block that needs more frames goes to the end of p.pending, so that all such blocks share a round trip.
	for position := 0; position < len(p.pending); position++ {
		index := p.pending[position]
		if position >= prefixCount {
			if err := source.prefetch(p.pending[position:], p.prediction.frames); err != nil {
				return nil, err
			}
		}
		source.missed = 0
		block := s.newRows(source, index)
		result, err := s.prefilterBatchBlock(source, block)
		block.release()
		p.results[index-indexes[0]] = result
		if requested := &source.blocks[index].requested; errors.Is(err, errFramesRequested) {
			p.requestFrames(requested, source.missed)
			p.pending = append(p.pending, index)
		} else if err != nil {
			return nil, source.wrapCorruption(index, err)
		} else {
			p.prediction.addMissed(0)
			*requested = 0
		}
	}
	source.isDeferring = false
	p.candidates = p.candidates[:0]
	for position, index := range indexes {
		if !p.results[position].isExcluded {
			p.candidates = append(p.candidates, index)
		}
	}
	return p.candidates, nil
}

// requestFrames adds missed to the requested frames of a block.
func (p *prefilter) requestFrames(requested *frameSet, missed frameSet) {
	if *requested == 0 {
		// The blocks that are tried again are no sample of all blocks.
		p.prediction.addMissed(missed)
	}
	// The search for an ID whose prefix is present goes on to find its row.
	for _, first := range [...]frameKind{firstLineFrame, firstMetadataFrame} {
		if missed&(1<<shred.SectionIDSuffixes<<first) != 0 {
			missed |= 1 << shred.SectionCodes << first
		}
	}
	*requested |= missed
	if bits.OnesCount32(uint32(*requested&^p.prediction.frames)) > maxRequestedFrames {
		*requested = allFrames
	}
}

func (s *Scanner) prefilterBlock(block *Rows) (result prefilterResult, err error) {
	p := &s.prefilter
	if !p.appliesTo(block.info) {
		return result, nil
	}
	if err := s.checkpoints.AddWork(blockWork); err != nil {
		return result, err
	}
	s.keep = frame.Resize(s.keep, int(block.info.EntryCount))
	frame.Fill(s.keep, true)
	mayMatch := true
	if p.appliesToMetadata(block.info) {
		mayMatch, err = s.prefilterMetadata(block)
	}
	if mayMatch && p.appliesToParsedLabel(block.info) {
		mayMatch, err = s.prefilterParsedLabel(block)
	}
	if mayMatch && p.appliesToLines(block.info) {
		mayMatch, err = s.prefilterLines(block)
		result.isLineFilterApplied = true
	}
	if mayMatch {
		p.matches = append(p.matches, s.keep...)
		result.matches = p.matches[len(p.matches)-len(s.keep):]
		result.readFrames = block.readFrames
	} else if err == nil {
		result.isExcluded = true
		s.stats.LinesProcessed += block.info.EntryCount
		s.stats.BytesProcessed += block.info.sumLengths(block.readFrames)
	}
	return result, block.explainError(err)
}

// prefilterLines clears s.keep for the rows that fail the line filter, and reports whether a row remains.
func (s *Scanner) prefilterLines(block *Rows) (bool, error) {
	if s.loadCachedMatches(block) {
		return true, nil
	}
	reader, err := s.lineReader.open(block, firstLineFrame, 1)
	if err != nil {
		return false, err
	}
	hasMatch, err := s.filterColumn(reader.GetColumn(0), s.prefilter.lineRequirement)
	if err == nil {
		s.cacheMatches(block)
	}
	return hasMatch, err
}

// prefilterParsedLabel reports whether a row of block may have ScanOptions.ParsedLabel.
func (s *Scanner) prefilterParsedLabel(block *Rows) (bool, error) {
	test := s.options.ParsedLabel
	if err := block.decodeKeys(); err != nil {
		return false, err
	}
	for range block.keys.getLabels(test.Name) {
		return true, nil
	}
	if err := block.decodeColumns(); err != nil || block.MayHaveMetadata(test.Name) {
		return err == nil, err
	}
	reader, err := s.lineReader.open(block, firstLineFrame, 1)
	if err == nil {
		err = s.offerValueSketch(block, firstLineFrame, test.Source, reader.GetColumn(0), test.ListValues)
	}
	if err != nil {
		return false, err
	}
	isExcluded, err := test.Excludes(reader.GetColumn(0))
	return !isExcluded && err == nil, err
}

// prefilterMetadata clears s.keep for rows that lack one of ScanOptions.MetadataEquals, and reports whether a row remains.
// It skips the names that a stream of block has as a label.
func (s *Scanner) prefilterMetadata(block *Rows) (bool, error) {
	p := &s.prefilter
	d, err := block.beginFrame(frameNames)
	if err != nil {
		return false, err
	}
	block.metadataNames.read(&d.Decoder)
	d.ReadStrings(&p.labelNames, d.ReadCount(maxKeyCodes))
	if err := d.End(); err != nil {
		return false, err
	}
	for position, label := range s.options.MetadataEquals {
		if from, to := findString(&p.labelNames, 0, p.labelNames.Len(), label.Name); from < to || label.Values[0] == "" {
			continue
		}
		column, isFound := block.metadataNames.find(label.Name)
		if !isFound {
			return false, nil
		}
		reader, err := block.openMetadata()
		if err == nil && label.GetMinValueBytes() >= MinIDBytes {
			err = s.offerValueSketch(block, firstMetadataFrame, label.Name, reader.GetColumn(column), shred.Column.VisitValues)
		}
		if err != nil {
			return false, err
		}
		if hasMatch, err := s.filterColumn(reader.GetColumn(column), p.valueRequirements[position]); !hasMatch {
			return false, err
		}
	}
	return true, nil
}

// filterColumn clears s.keep for the rows of column for which requirement does not hold, and reports whether a row remains.
func (s *Scanner) filterColumn(column shred.Column, requirement textsearch.Requirement) (bool, error) {
	if err := column.Filter(requirement, s.keep); err != nil {
		return false, err
	}
	return frame.FindFlag(s.keep, 0, true) < len(s.keep), nil
}
