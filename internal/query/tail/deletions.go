package tail

import (
	"slices"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// A tail reads through queries, which omit deleted entries. An entry that was read before a delete request may still wait in
// the queue, however, for as long as the client stalls.

func (s *Service) getDeletions(tenant string) model.Deletions {
	if s.querier == nil || s.querier.Coordinator == nil {
		return nil
	}
	return s.querier.Coordinator.GetDeletions(tenant)
}

// OmitDeleted returns message without the entries that were deleted after their read. The caller has obtained the current
// settings since it received message.
//
// The queue has only the output of the pipeline. If that differs from the stored entry, each entry in the time range of such a
// request is reported as dropped.
func (t *Tail) OmitDeleted(message Message) (Message, error) {
	for _, deletion := range t.service.getDeletions(t.tenant) {
		mayApply := func(index int) bool {
			return !deletion.IsRetention && deletion.ArrivalEnd == 0 && deletion.TimeRange.Contains(message.Entries[index].Timestamp) &&
				!slices.ContainsFunc(message.Copies[index].appliedDeletions, func(applied model.Deletion) bool {
					return applied.TimeRange == deletion.TimeRange && applied.Query == deletion.Query
				})
		}
		var candidates []int
		for index := range message.Entries {
			if mayApply(index) {
				candidates = append(candidates, index)
			}
		}
		if len(candidates) == 0 {
			continue
		}
		if err := t.applyDeletion(&message, deletion, candidates); err != nil {
			return Message{}, err
		}
	}
	return message, nil
}

// applyDeletion applies deletion to the entries of message with the sorted indexes candidates.
func (t *Tail) applyDeletion(message *Message, deletion model.Deletion, candidates []int) error {
	exclusions, err := logql.CompileDeletions(model.Deletions{deletion})
	if err != nil {
		return err
	}
	entries, copies, isRewritten := message.Entries, message.Copies, t.query.RewritesEntries()
	message.Entries, message.Copies = nil, nil
	for index, entry := range entries {
		if _, isCandidate := slices.BinarySearch(candidates, index); isCandidate && isRewritten {
			dropped := DroppedStream{Labels: entry.Stream, Timestamps: []int64{entry.Timestamp}}
			if t.isResumable {
				dropped.Identities = []uint64{copies[index].Identity}
			}
			message.Dropped = append(message.Dropped, dropped)
		} else if !isCandidate || !exclusions.Contains(model.AppendStreamKey(nil, entry.Stream), &model.Entry{Timestamp: entry.Timestamp, Line: []byte(entry.Line)}) {
			message.Entries, message.Copies = append(message.Entries, entry), append(message.Copies, copies[index])
		}
	}
	return nil
}
