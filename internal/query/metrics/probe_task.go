package metrics

import (
	"cmp"
	"context"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/worker"
	"ringlog/internal/storage/probe"
)

// probeTask is a run of probeProcedure.
type probeTask struct {
	resultBuilder
	cache *diskcache.Cache
	// table is a buffer for rows of a digest table.
	table []byte
}

func (p *probeTask) probeSections(ctx context.Context) error {
	list, err := deduplicate.DecodeFingerprints(p.parameters.Candidates, 1)
	if err != nil {
		return err
	}
	set := list.BuildSet()
	var refs []block.Ref
	// firstEntries holds, for each of refs, the number of the entries before it in its object.
	var firstEntries []int64
	err = p.task.VisitIndexes(ctx, func(*block.Index) bool { return false }, func(position int, index *block.Index) error {
		var entryCount int64
		var selected []block.Info
		objectKey, blocks := p.task.Sections[position].Key, index.GetBlocks()
		for blockIndex := range blocks {
			info := &blocks[blockIndex]
			if p.parameters.Cell.OverlapsKeys(info.FirstKey, info.LastKey) && deduplicate.OverlapsBlock(set, info) &&
				!p.isOutsideShard(block.Ref{Object: objectKey, Info: info}) {
				selected = append(selected, *info)
				firstEntries = append(firstEntries, entryCount)
			}
			entryCount += info.EntryCount
		}
		worker.ShortenKeys(index, selected)
		for blockIndex := range selected {
			refs = append(refs, block.Ref{Object: objectKey, Info: &selected[blockIndex]})
		}
		return nil
	})
	if err != nil {
		return err
	}
	candidates := deduplicate.NewCandidateSet(list.CollectFingerprints())
	scanner := p.task.NewScanner(block.ScanOptions{
		KeyRange: p.parameters.Cell.Keys, TimeRange: model.AllTime, Timestamps: candidates.Timestamps, SkipLines: true, SkipMetadata: true,
		Checkpoint: func() error { return p.task.Checkpoint(ctx) },
	})
	defer scanner.Close()
	var marks []bool
	return scanner.ScanBlocks(refs, p.task.NewFetchFunc(ctx), func(rows *block.Rows) (err error) {
		if marks, err = candidates.MarkRows(marks, rows); err != nil {
			return err
		}
		rows.KeepRows(marks)
		if err := cmp.Or(p.cacheOrigins(refs[rows.Block], rows), p.keepShardRows(rows)); err != nil {
			return err
		}
		p.addOrigins(rows)
		if len(rows.Spans) > 0 && !p.addCachedCopies(rows, refs[rows.Block].Object, firstEntries[rows.Block]) {
			err = p.addCopies(rows)
		}
		p.updateMiddleKey(rows)
		return cmp.Or(err, p.checkSize(), p.task.Checkpoint(ctx))
	})
}

// addCachedCopies is addCopies from the digest table of object. It reports whether the cache had all rows intact.
func (p *probeTask) addCachedCopies(rows *block.Rows, object string, firstEntry int64) bool {
	from, to := rows.Spans[0].From, rows.Spans[len(rows.Spans)-1].To
	p.table = frame.Resize(p.table, int(to-from)*probe.DigestRowBytes)
	requested := diskcache.Range{Offset: (firstEntry + int64(from)) * probe.DigestRowBytes, Data: p.table}
	if missing := p.cache.Read(probe.GetDigestTableKey(object), []diskcache.Range{requested}); len(missing) > 0 {
		return false
	}
	var isValid bool
	p.copies, isValid = deduplicate.AppendDigestTableCopies(p.copies, rows, p.table)
	return isValid
}
