package plan

import (
	"slices"
	"testing"

	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
)

func TestLargeRepliesAreDecodedOneAtATime(t *testing.T) {
	const replyCount, replyBytes = 8, maxEagerReplyBytes * 3 / 4
	response, err := wire.Encode(wire.Reply[[]byte]{Result: make([]byte, replyBytes), MissingRecords: []int{0}})
	if err != nil {
		t.Fatal(err)
	}
	s := &scatter[int, []byte]{query: &Query{}}
	s.job.Sources = make([]Source, 8)
	s.job.Sources[6].Record = &quorum.ListedRecord{}
	var outcomes []*outcome[int, []byte]
	for range replyCount {
		finished := &outcome[int, []byte]{batch: batch{indexes: []int{5, 6, 7}}, sectionCount: 1}
		if err := s.receiveResponse(finished, response); err != nil {
			t.Fatal(err)
		}
		outcomes = append(outcomes, finished)
	}
	collectedCount := 0
	s.job.Collect = func(indexes []int, _ *int, result *[]byte) error {
		collectedCount++
		if len(*result) != replyBytes || !slices.Equal(indexes, []int{5, 7}) {
			t.Errorf("collected %d bytes for the sources %v, expected %d for 5 and 7", len(*result), indexes, replyBytes)
		}
		if slices.ContainsFunc(outcomes, func(other *outcome[int, []byte]) bool { return other != nil && other.reply.Result != nil }) {
			t.Errorf("another reply is decoded while reply %d is collected", collectedCount)
		}
		return nil
	}
	if err := s.collectOutcomes(t.Context(), outcomes); err != nil || collectedCount != replyCount {
		t.Errorf("collected %d replies with the error %v, expected %d", collectedCount, err, replyCount)
	}
}
