package tail

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// deletionFilter applies the deletions that were requested after an entry was read. The zero value has none.
type deletionFilter struct {
	getDeletions func() model.DeletionSet
	// exclusions is the compiled set of version.
	exclusions block.Exclusions
	version    uint64
}

func (f *deletionFilter) refreshExclusions() (err error) {
	if f.getDeletions == nil {
		return nil
	}
	if current := f.getDeletions(); current.Version != f.version {
		f.exclusions, err = logql.CompileDeletions(current.Deletions)
		f.version = current.Version
	}
	return err
}

// removeExcluded requires q.mutex.
func (q *queue) removeExcluded(exclusions block.Exclusions) {
	q.entries = slices.DeleteFunc(q.entries, func(queued queuedEntry) bool {
		isExcluded := exclusions.Contains(queued.stored.Key, queued.stored.Entry)
		if isExcluded {
			q.entryBytes -= queued.estimateBytes()
		}
		return isExcluded
	})
}
