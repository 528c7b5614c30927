package quorum

import (
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

func TestListingNamesTheFlusherOfEachObject(t *testing.T) {
	p := &ring.Partition{Replicas: [model.ReplicaCount]model.NodeID{"a", "b", "c"}}
	var objects []replica.ListedObject
	for rank := range p.Replicas {
		objects = append(objects, replica.ListedObject{ID: model.ID{Writer: model.Incarnation{byte(rank)}}})
	}
	var responses []listResponse
	for _, rank := range []int{0, 2} {
		responses = append(responses, listResponse{Listing: replica.Listing{
			Vote: replica.Vote{Rank: rank}, Writer: objects[rank].ID.Writer, Objects: objects,
		}})
	}
	listing := Listing{Marks: catalog.Marks{}}
	if err := listing.addPartition(p, responses); err != nil {
		t.Fatal(err)
	}
	for rank, expected := range p.Replicas {
		if actual := listing.Objects[rank].Flusher; actual != expected {
			t.Errorf("object of rank %d: expected flusher %q, actual %q", rank, expected, actual)
		}
	}
}

func TestListingShowsWhichRecordsAreReplicated(t *testing.T) {
	onBoth, onUnlistedPeer, onOne := model.ID{Sequence: 1}, model.ID{Sequence: 2}, model.ID{Sequence: 3}
	responses := make([]listResponse, 2)
	for rank, ids := range [][]model.ID{{onBoth, onUnlistedPeer, onOne}, {onBoth}} {
		var writer RecordListWriter
		for _, id := range ids {
			writer.Add(&ListedRecord{ID: id})
		}
		responses[rank].Listing.Vote.Rank, responses[rank].RecordList = rank, writer.Data
	}
	responses[0].PeerRecordIDs.Add(onUnlistedPeer)
	for _, isLost := range []bool{false, true} {
		listing := Listing{Marks: catalog.Marks{}}
		err := listing.addPartition(&ring.Partition{Lost: [model.ReplicaCount]bool{false, isLost, isLost}}, responses)
		if err != nil || len(listing.Records) != 3 {
			t.Fatalf("expected 3 records, actual %d and the error %v", len(listing.Records), err)
		}
		for _, record := range listing.Records {
			if expected := isLost || record.ID != onOne; record.IsReplicated() != expected {
				t.Errorf("with isLost %t, IsReplicated of record %s is not %t", isLost, record.ID, expected)
			}
		}
	}
}
