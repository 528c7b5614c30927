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
