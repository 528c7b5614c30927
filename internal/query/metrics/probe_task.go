package metrics

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/model"
)

// blockKey identifies a block by its object and its position among the blocks of that.
type blockKey struct {
	objectKey string
	index     int
}

// probeTask is a run of probeProcedure.
type probeTask struct {
	resultBuilder
	// copyCache holds, by row, what the last probe of a block found. Every count finds a resend again until a round has
	// published it, and rebuilding its lines is most of a probe.
	copyCache *memory.Cache[blockKey, map[uint32]entryCopy]
}

func (p *probeTask) probeSections(ctx context.Context) error {
	list, err := decodeFingerprints(p.parameters.Candidates, 1)
	if err != nil {
		return err
	}
	set := list.buildSet()
	indexes, err := p.task.LoadIndexes(ctx, func(*block.Index) bool { return false })
	if err != nil {
		return err
	}
	var refs []block.Ref
	var keys []blockKey
	for position, index := range indexes {
		blocks := index.GetBlocks()
		for blockIndex := range blocks {
			if info := &blocks[blockIndex]; set.Overlaps(info.FirstKey, info.LastKey, info.TimeRange) {
				refs = append(refs, block.Ref{Object: p.task.Sections[position].Key, Info: info})
				keys = append(keys, blockKey{p.task.Sections[position].Key, blockIndex})
			}
		}
	}
	return set.VisitCandidates(p.task.NewScanner, refs, p.task.NewFetchFunc(ctx), func(rows *block.Rows) (err error) {
		p.updateMiddleKey(rows)
		if len(rows.Spans) > 0 {
			err = p.addCopiesWithCache(rows, keys[rows.Block])
		}
		return cmp.Or(err, p.checkSize(), p.task.Checkpoint(ctx))
	})
}

// addCopiesWithCache is addCopies for rows of the block with key.
func (p *probeTask) addCopiesWithCache(rows *block.Rows, key blockKey) error {
	cached, _ := p.copyCache.Get(key)
	found, isMissing := map[uint32]entryCopy{}, rows.MarkRows(nil)
	for row, described := range cached {
		if isMissing[row] {
			found[row] = described
			isMissing[row] = false
		}
	}
	if rows.KeepRows(isMissing); len(rows.Spans) > 0 {
		err := describeMarkedRows(rows, isMissing, false, func(_ model.StreamKey, row uint32, described entryCopy) { found[row] = described })
		if err != nil {
			return err
		}
		p.copyCache.Set(key, found, int64(entryCopyBytes*len(found)+len(key.objectKey)))
	}
	for _, row := range slices.Sorted(maps.Keys(found)) {
		p.copies = append(p.copies, found[row])
	}
	return nil
}
