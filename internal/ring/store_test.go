package ring_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

var errInjected = errors.New("injected fault")

// interceptNextWrite runs intercept in place of the next conditional PUT.
func interceptNextWrite(store *buckettest.Memory, intercept func(apply func() error) error) {
	store.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if operation != bucket.OperationPutIf {
			return apply()
		}
		store.SetHook(nil)
		return intercept(apply)
	})
}

func loseReply(apply func() error) error { return errors.Join(apply(), errInjected) }

func TestRegisterGivesEachStartItsOwnGeneration(t *testing.T) {
	store, node := buckettest.NewMemory(), ringtest.NewNodes(1)[0]
	assertRegistration := func(token string, generation uint64, previousToken string) {
		t.Helper()
		expected := ring.Registration{Generation: generation, RPCAddress: node.RPCAddress, PreviousStartToken: previousToken}
		if actual, err := ring.Register(t.Context(), store, ring.Start{Node: node, Token: token}); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("expected %v, actual %v, %v", expected, actual, err)
		}
	}
	assertRegistration("a", 1, "")
	interceptNextWrite(store, loseReply)
	assertRegistration("b", 2, "a")
	interceptNextWrite(store, func(func() error) error { return errInjected })
	assertRegistration("c", 3, "b")
	interceptNextWrite(store, func(apply func() error) error {
		assertRegistration("concurrent", 4, "c")
		return apply()
	})
	assertRegistration("d", 5, "concurrent")

	node.ID = "../ring"
	if _, err := ring.Register(t.Context(), store, ring.Start{Node: node, Token: "e"}); err == nil {
		t.Fatal("expected a node ID with a slash to be refused")
	}
}

func TestDelayedRingWriteCannotOverwriteNewerVersion(t *testing.T) {
	store := buckettest.NewMemory()
	first, err := ring.Write(t.Context(), store, ring.Stored{}, ringtest.NewRing(t, ringtest.NewNodes(5)))
	if err != nil {
		t.Fatal(err)
	}
	var applyLate func() error
	interceptNextWrite(store, func(apply func() error) error {
		applyLate = apply
		return errInjected
	})
	if _, err := ring.Write(t.Context(), store, first, ringtest.Modify(t, first.Ring, func(*ring.State) {})); err == nil {
		t.Fatal("expected the injected error")
	}
	interceptNextWrite(store, loseReply)
	updated, err := ring.Update(t.Context(), store, func(state *ring.State) error { return state.DeclareNodeLost("node-1") })
	if err != nil || updated.GetVersion() != 2 {
		t.Fatalf("expected version 2, actual %d, %v", updated.GetVersion(), err)
	}
	if err := applyLate(); !errors.Is(err, bucket.ErrConditionFailed) {
		t.Fatalf("expected the delayed write to fail, actual %v", err)
	}
	actual, err := ring.Read(t.Context(), store, first)
	if err != nil || !reflect.DeepEqual(actual.Ring.State, updated.Ring.State) || actual.Ring.Nodes[1].State != ring.StateLost {
		t.Fatalf("expected the updated ring, actual %+v, %v", actual.Ring, err)
	}
}

func TestWriteLeaseResolvesLostReplyAndConflict(t *testing.T) {
	store, nodes := buckettest.NewMemory(), ringtest.NewNodes(2)
	interceptNextWrite(store, loseReply)
	for _, contender := range nodes {
		if lease, err := ring.WriteLease(t.Context(), store, ring.Lease{}, contender, 0); !lease.IsHeldBy(nodes[0]) {
			t.Fatalf("expected the first contender to hold the lease, actual %v, %v", lease, err)
		}
	}
}

func TestDecodeNamesTheDefect(t *testing.T) {
	encoded, err := ringtest.NewRing(t, ringtest.NewNodes(3)).Encode()
	if err != nil {
		t.Fatal(err)
	}
	reader, _ := gzip.NewReader(bytes.NewReader(encoded))
	text, _ := io.ReadAll(reader)
	for _, test := range []struct{ old, replacement, expected string }{
		{`"format":2`, `"format":3`, "format version 3"},
		{`"writable":true`, `"writable":false`, "not writable"},
		{`"fence":1`, `"fence":2`, "fence 2"},
		{`"default_shard_size":3`, `"default_shard_size":2`, "shard size 2"},
		{`"partitions":[1,`, `"partitions":[9,`, "partition 9 is unknown"},
		{`"token":1`, `"token":0`, "same token"},
		{`"id":"node-0"`, `"id":"node-00"`, `replica "node-0"`},
		{`"state":"active"`, `"state":"other"`, "unknown node state"},
		{`"roles":"all"`, `"roles":"querier,other"`, "unknown role"},
	} {
		var buffer bytes.Buffer
		writer := gzip.NewWriter(&buffer)
		_, _ = writer.Write(bytes.Replace(text, []byte(test.old), []byte(test.replacement), 1))
		writer.Close()
		if _, err := ring.Decode(buffer.Bytes()); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("expected an error with %q, actual %v", test.expected, err)
		}
	}
	if _, err := ring.Decode(encoded[:len(encoded)-1]); err == nil {
		t.Error("expected a truncated ring to be refused")
	}
}

func BenchmarkDecodeThousandNodes(b *testing.B) {
	encoded, err := ringtest.NewRing(b, ringtest.NewNodes(1000)).Encode()
	for err == nil && b.Loop() {
		_, err = ring.Decode(encoded)
	}
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(len(encoded)), "stored-bytes")
}
