package probe

import (
	"bytes"
	"math/bits"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// A round copies most final blocks without decoding a line, so it cannot use a Prober for them. It joins the fingerprints of
// all their rows in one hash table instead, and compares bytes only for the few pairs of blocks that meet there.

// MaxProbedBlocks is the number of blocks that one call can probe.
const MaxProbedBlocks = 64

// BlockPair holds the indexes of two blocks.
type BlockPair struct{ Probed, Other int }

// RowCopy is a row of the block Probed whose entry is also in the block Other.
type RowCopy struct {
	BlockPair
	Row uint32
	// Order is model.CompareEntries of the row and the other copy.
	Order int
}

// FindCandidatePairs returns the pairs of blocks in different objects that have a common fingerprint. Probed is one of the
// first probedCount of refs, and Other is any.
func FindCandidatePairs(refs []block.Ref, probedCount int, fetch block.FetchFunc) (pairs []BlockPair, err error) {
	options := block.ScanOptions{TimeRange: model.EmptyTimeRange, SkipLines: true, SkipMetadata: true}
	var entryCount int64
	for _, ref := range refs[:probedCount] {
		options.TimeRange = options.TimeRange.Union(ref.Info.TimeRange)
		entryCount += ref.Info.EntryCount
	}
	// Each set of probed blocks has one bit for each.
	blocksByFingerprint := make(map[uint64]uint64, entryCount)
	scanner := block.NewScanner(options)
	defer scanner.Close()
	err = scanner.ScanBlocks(refs, fetch, func(rows *block.Rows) error {
		if err := rows.Load(block.PartIdentity); err != nil {
			return err
		}
		var sharing uint64
		for _, span := range rows.Spans {
			keyHash := HashKey(rows.GetKey(span.Stream))
			for row := span.From; row < span.To; row++ {
				fingerprint := uint64(rows.Timestamps[row]) ^ uint64(HashRow(rows, row, keyHash))<<32
				blocks := blocksByFingerprint[fingerprint]
				sharing |= blocks
				if rows.Block < probedCount {
					blocksByFingerprint[fingerprint] = blocks | 1<<rows.Block
				}
			}
		}
		for ; sharing != 0; sharing &= sharing - 1 {
			if index := bits.TrailingZeros64(sharing); refs[index].Object != refs[rows.Block].Object {
				pairs = append(pairs, BlockPair{index, rows.Block}, BlockPair{rows.Block, index})
			}
		}
		return nil
	})
	return slices.DeleteFunc(pairs, func(pair BlockPair) bool { return pair.Probed >= probedCount }), err
}

// VisitRowCopies calls visit for each copy that a row of the first probedCount of refs has in a block of another object.
func VisitRowCopies(refs []block.Ref, probedCount int, fetch block.FetchFunc, visit func(RowCopy)) error {
	pairs, err := FindCandidatePairs(refs, probedCount, fetch)
	for index := 0; index < len(pairs) && err == nil; index++ {
		err = compareBlocks(refs, pairs[index], fetch, visit)
	}
	return err
}

// compareBlocks rebuilds the lines that have a common fingerprint in both blocks of pair, and visits the copies.
func compareBlocks(refs []block.Ref, pair BlockPair, fetch block.FetchFunc, visit func(RowCopy)) error {
	probed := refs[pair.Probed : pair.Probed+1]
	var set Set
	scanner := block.NewScanner(block.ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true})
	defer scanner.Close()
	err := scanner.ScanBlocks(probed, fetch, func(rows *block.Rows) error {
		runs, err := loadRuns(rows, block.PartIdentity)
		set = NewSet(runs)
		return err
	})
	if err != nil {
		return err
	}
	return set.VisitStoredRuns(refs[pair.Other:pair.Other+1], fetch, func(others []model.Run) error {
		table := newIdentityTable(others)
		return NewSet(others).VisitCandidates(block.NewScanner, probed, fetch, func(rows *block.Rows) error {
			if err := rows.Load(EntryParts); err != nil {
				return err
			}
			for _, span := range rows.Spans {
				runIndex := table.findRun(rows.GetKey(span.Stream))
				for row := span.From; row < span.To; row++ {
					entry := rows.GetEntry(row)
					if index, isFound := table.findCopy(runIndex, &entry); isFound {
						visit(RowCopy{pair, row, model.CompareEntries(&entry, &others[runIndex].Entries[index])})
					}
				}
			}
			return nil
		})
	})
}

// loadRuns returns the selected rows with the given parts, as one run for each stream.
func loadRuns(rows *block.Rows, parts block.Parts) (runs []model.Run, err error) {
	if err := rows.Load(parts); err != nil {
		return nil, err
	}
	for _, span := range rows.Spans {
		if key := rows.GetKey(span.Stream); len(runs) == 0 || !bytes.Equal(runs[len(runs)-1].Key, key) {
			runs = append(runs, model.Run{Key: key})
		}
		run := &runs[len(runs)-1]
		for row := span.From; row < span.To; row++ {
			run.Entries = append(run.Entries, rows.GetEntry(row))
		}
	}
	return runs, nil
}
