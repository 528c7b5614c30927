package metrics

import (
	"cmp"
	"context"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/worker"
)

// probeTask is a run of probeProcedure.
type probeTask struct {
	resultBuilder
}

func (p *probeTask) probeSections(ctx context.Context) error {
	list, err := deduplicate.DecodeFingerprints(p.parameters.Candidates, 1)
	if err != nil {
		return err
	}
	set := list.BuildSet()
	var refs []block.Ref
	err = p.task.VisitIndexes(ctx, func(*block.Index) bool { return false }, func(position int, index *block.Index) error {
		var selected []block.Info
		objectKey, blocks := p.task.Sections[position].Key, index.GetBlocks()
		for blockIndex := range blocks {
			info := &blocks[blockIndex]
			if p.parameters.Cell.OverlapsKeys(info.FirstKey, info.LastKey) && deduplicate.OverlapsBlock(set, info) &&
				!p.isOutsideShard(block.Ref{Object: objectKey, Info: info}) {
				selected = append(selected, *info)
			}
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
		if len(rows.Spans) > 0 {
			err = p.addCopies(rows)
		}
		p.updateMiddleKey(rows)
		return cmp.Or(err, p.checkSize(), p.task.Checkpoint(ctx))
	})
}
