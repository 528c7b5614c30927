package tail

import (
	"cmp"
	"context"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/sched"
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
func (t *Tail) OmitDeleted(ctx context.Context, message Message) (Message, error) {
	deletions := t.service.getDeletions(t.tenant)
	if len(deletions) == 0 {
		return message, nil
	}
	entries, copies, isRewritten := message.Entries, message.Copies, t.query.RewritesEntries()
	message.Entries, message.Copies = nil, nil
	request := sched.Request{Class: sched.Search, Tenant: t.tenant, Priority: time.Now().UnixNano()}
	err := t.service.scheduler.Run(ctx, request, func(checkpoint func() error) (err error) {
		var added model.Deletions
		var matchEntry func(key model.StreamKey, timestamp int64, line []byte) (bool, error)
		for index, entry := range entries {
			// The entries of one read are adjacent, and share their list.
			if applied := copies[index].appliedDeletions; index == 0 || !isSameList(applied, copies[index-1].appliedDeletions) {
				added = listAddedRequests(deletions, applied)
				matchEntry = logql.NewDeletionMatcher(added, checkpoint)
			}
			isDeleted := added.Overlaps(model.TimeRange{Min: entry.Timestamp, Max: entry.Timestamp})
			if isDeleted && !isRewritten {
				isDeleted, err = matchEntry(model.AppendStreamKey(nil, entry.Stream), entry.Timestamp, []byte(entry.Line))
			}
			if err := cmp.Or(err, checkpoint()); err != nil {
				return err
			}
			if !isDeleted {
				message.Entries, message.Copies = append(message.Entries, entry), append(message.Copies, copies[index])
			} else if isRewritten {
				dropped := DroppedStream{Labels: entry.Stream, Timestamps: []int64{entry.Timestamp}}
				if t.isResumable {
					dropped.Identities = []uint64{copies[index].Identity}
				}
				message.Dropped = append(message.Dropped, dropped)
			}
		}
		return nil
	})
	if err != nil {
		return Message{}, err
	}
	return message, nil
}

func isSameList(a, b model.Deletions) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}

// listAddedRequests returns the delete requests of current that applied lacks.
func listAddedRequests(current, applied model.Deletions) (added model.Deletions) {
	type requestKey struct {
		query     string
		timeRange model.TimeRange
	}
	isApplied := make(map[requestKey]bool, len(applied))
	for _, deletion := range applied {
		isApplied[requestKey{deletion.Query, deletion.TimeRange}] = true
	}
	for _, deletion := range current {
		if !deletion.IsRetention && deletion.ArrivalEnd == 0 && !isApplied[requestKey{deletion.Query, deletion.TimeRange}] {
			added = append(added, deletion)
		}
	}
	return added
}
