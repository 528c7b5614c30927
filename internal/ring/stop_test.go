package ring_test

import (
	"encoding/json"
	"errors"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestStartThatNeverVotesKeepsTheStopMarkers(t *testing.T) {
	ctx, store, nodes := t.Context(), buckettest.NewMemory(), ringtest.NewNodes(model.ReplicaCount)
	current := ringtest.NewRing(t, nodes)
	partition, unseenPartition := current.Partitions[0], current.Partitions[0]
	unseenPartition.ID = current.NextPartitionID
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	register := func(token string, roles ring.Roles) ring.Start {
		start := ring.Start{Node: nodes[0], Token: token}
		start.Node.Roles = roles
		_, err := ring.Register(ctx, store, start)
		check(err)
		return start
	}
	requireStopToken := func(expected string) {
		t.Helper()
		holder, err := ring.ReadHolder(ctx, store, nodes[0].ID)
		if check(err); holder.Stop.StartToken != expected {
			t.Fatalf("the stop has the start token %q, expected %q", holder.Stop.StartToken, expected)
		}
	}
	// requireMarkers expects no marker if generation is 0.
	requireMarkers := func(description string, generation uint64) {
		t.Helper()
		holder, err := ring.ReadHolder(ctx, store, nodes[0].ID)
		check(err)
		for _, members := range []ring.Partition{partition, unseenPartition} {
			if marker := holder.GetStopMarker(members); (marker == nil) != (generation == 0) || marker != nil && marker.Generation != generation {
				t.Fatalf("%s, the marker of partition %d is %+v, expected generation %d", description, members.ID, marker, generation)
			}
		}
	}
	first := register("first", ring.AllRoles)
	_, err := ring.Write(ctx, store, ring.Stored{}, current)
	check(err)
	check(ring.WriteStop(ctx, store, first, ring.NewStop(current, map[model.PartitionID]*replica.StopMarker{partition.ID: {Generation: 1}})))

	canceled := register("canceled", ring.AllRoles)
	requireMarkers("during a start", 0)
	_, err = ring.RestoreStop(ctx, store, canceled)
	check(err)
	requireMarkers("after a canceled start", 2)

	querier := register("querier", ring.RoleQuerier)
	requireMarkers("while a querier runs", 3)
	check(ring.WriteStop(ctx, store, querier, ring.NewStop(current, nil)))
	requireMarkers("after the querier's stop", 3)
	requireStopToken("first")

	check(ring.WriteStop(ctx, store, register("second", ring.AllRoles), ring.NewStop(current, nil)))
	requireStopToken("second")

	register("crashed", ring.AllRoles)
	_, err = ring.RestoreStop(ctx, store, register("canceled after a crash", ring.AllRoles))
	check(err)
	requireMarkers("after a crash", 0)
}

func TestRegistrationReturnsTheWrittenPosition(t *testing.T) {
	store, node, expected := buckettest.NewMemory(), ringtest.NewNodes(1)[0], replica.GenerationPosition{Generation: 1, Position: 7}
	if err := ring.WritePosition(t.Context(), store, node.ID, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := ring.Register(t.Context(), store, ring.Start{Node: node, Token: "a"}); actual.WALPosition != expected {
		t.Errorf("Register returned %+v and %v, expected the position %+v", actual, err, expected)
	}
}

// The empty stop of such a process would mark every partition that was assigned since FirstGeneration as empty.
func TestStopWithoutARingKeepsThePreviousMarkers(t *testing.T) {
	ctx, store, nodes := t.Context(), buckettest.NewMemory(), ringtest.NewNodes(model.ReplicaCount)
	current := ringtest.NewRing(t, nodes)
	marked, unmarked := current.Partitions[0], current.Partitions[1]
	first, second := ring.Start{Node: nodes[0], Token: "first"}, ring.Start{Node: nodes[0], Token: "second"}
	_, firstErr := ring.Register(ctx, store, first)
	_, writeErr := ring.Write(ctx, store, ring.Stored{}, current)
	stopErr := ring.WriteStop(ctx, store, first, ring.NewStop(current, map[model.PartitionID]*replica.StopMarker{
		marked.ID: {Generation: 1, PublishedThrough: 7}, unmarked.ID: nil,
	}))
	_, secondErr := ring.Register(ctx, store, second)
	if err := errors.Join(firstErr, writeErr, stopErr, secondErr, ring.WriteStop(ctx, store, second, ring.NewStop(nil, nil))); err != nil {
		t.Fatal(err)
	}
	holder, err := ring.ReadHolder(ctx, store, nodes[0].ID)
	if marker := holder.GetStopMarker(marked); err != nil || marker == nil || marker.PublishedThrough != 7 {
		t.Errorf("the marker is %+v with error %v, expected that of the first stop", marker, err)
	}
	if marker := holder.GetStopMarker(unmarked); marker != nil {
		t.Errorf("the replica that has never flushed has the marker %+v, expected none", marker)
	}
}

// That release recorded a stop also if the flush had failed.
func TestStopOfAnEarlierReleaseIsNotComplete(t *testing.T) {
	var stop ring.Stop
	if err := json.Unmarshal([]byte(`{"ring_version":1,"next_partition_id":4}`), &stop); err != nil || stop.IsComplete() {
		t.Errorf("the stop %+v with error %v counts as complete", stop, err)
	}
	current := ringtest.NewRing(t, ringtest.NewNodes(model.ReplicaCount))
	for _, marker := range []*replica.StopMarker{nil, {}} {
		if stop = ring.NewStop(current, map[model.PartitionID]*replica.StopMarker{1: marker}); stop.IsComplete() != (marker != nil) {
			t.Errorf("with the marker %v, IsComplete is %t", marker, stop.IsComplete())
		}
	}
}
