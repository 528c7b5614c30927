package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
	"ringlog/internal/tenant"
	"ringlog/internal/vfs"
	"ringlog/internal/wait/waittest"
	"ringlog/internal/write/ingester"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type servedBucket struct {
	*bucket.Client
	config bucket.Config
}

func startBucket(t *testing.T) servedBucket {
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	handler := requireResult(objstore.Open(objstore.Config{
		DataDirectory: t.TempDir(), BucketName: "logs", KeyPair: requireResult(objstore.LoadOrCreateKeyPair(credentialsFile)),
	}))
	server := httptest.NewServer(handler)
	t.Cleanup(func() {
		server.Close()
		requireNoError(t, handler.Close())
	})
	config := bucket.Config{URL: bucket.FormatURL("logs", server.URL), CredentialsFile: credentialsFile}
	return servedBucket{requireResult(bucket.Open(config)), config}
}

// runUntilAccepted runs a node until directory records the authority of store, or returns the error of an earlier exit.
func runUntilAccepted(t *testing.T, store servedBucket, directory string) (exitError error) {
	ctx, cancel := context.WithCancel(t.Context())
	expectedName := requireResult(identity.Load(ctx, store.Client, "")).GetRPCName()
	config := Config{
		NodeID: "moved", Zone: "zone", Roles: ring.AllRoles, DataDirectory: directory,
		HTTPAddress: clustertest.FindFreeAddress(t), RPCAddress: clustertest.FindFreeAddress(t),
		BucketURL: store.config.URL, BucketCredentialsFile: store.config.CredentialsFile, IsLocalCluster: true,
		MemoryLimit: 4 << 30, Logger: slog.New(slog.DiscardHandler),
	}
	exit := make(chan error, 1)
	go func() {
		exit <- Run(ctx, config)
		close(exit)
	}()
	defer func() {
		cancel()
		<-exit
	}()
	waittest.WaitUntil(t, time.Minute, "the node accepts the bucket or exits", func() bool {
		select {
		case exitError = <-exit:
			return true
		default:
			recorded, err := ingester.ReadDiskIdentity(directory)
			return err == nil && recorded.RPCName == expectedName
		}
	})
	return exitError
}

// openDiskWithState returns a new data directory whose replica of partition 1 has state.
func openDiskWithState(t *testing.T, state replica.State) *ingester.Disk {
	directory := t.TempDir()
	disk := requireResult(ingester.OpenDisk(directory))
	t.Cleanup(func() { requireNoError(t, disk.Close()) })
	stateFile := requireResult(cbor.Marshal(map[string]any{"Partition": 1, "State": state}))
	requireNoError(t, vfs.OS{}.MakeDirectory(filepath.Join(directory, "replicas")))
	requireNoError(t, vfs.WriteChecked(vfs.OS{}, filepath.Join(directory, "replicas", "1.state"), 1, stateFile))
	return disk
}

// identity.Rebind is what `admin rebind` does if it cannot read the former bucket.
func TestIncompleteMoveWithoutAComparisonIsRefusedByEveryNode(t *testing.T) {
	ctx, directory, store := t.Context(), t.TempDir(), startBucket(t)
	clusterID := requireResult(identity.Load(ctx, store.Client, "")).ID
	requireNoError(t, runUntilAccepted(t, store, directory))
	requireNoError(t, identity.Rebind(ctx, store.Client, clusterID))
	witness := openDiskWithState(t, replica.State{LastPublishedNotices: model.NewIDSet(model.ID{Sequence: 1})})
	if err := new(node).checkMoveIsComplete(ctx, &services{bucket: store.Client, disk: witness}); !errors.Is(err, membership.ErrIDConflict) {
		t.Fatalf("the check of a replica that records the missing publication returned %v, expected %v", err, membership.ErrIDConflict)
	}
	knownbug.Expect(t, "Only some nodes refuse a copy that rebind could not compare", func() error {
		err := runUntilAccepted(t, store, directory)
		if err == nil {
			return errors.New("a node accepted the bucket that its peer has refused")
		}
		if !errors.Is(err, membership.ErrIDConflict) {
			t.Fatal(err)
		}
		return nil
	})
}

func TestMoveAfterTheRebuildOfALostLedgerIsAccepted(t *testing.T) {
	ctx, store := t.Context(), startBucket(t)
	published := model.NewIDSet(model.ID{Sequence: 1})
	ledgers := catalog.NewStore(catalog.Config{Bucket: store.Client})
	requireNoError(t, ledgers.MarkPublished(ctx, 1, published))
	disk := openDiskWithState(t, replica.State{LastPublishedNotices: published})
	checkMove := func() error { return new(node).checkMoveIsComplete(ctx, &services{bucket: store.Client, disk: disk}) }
	requireNoError(t, checkMove())

	requireNoError(t, errors.Join(store.Delete(ctx, "ledgers/1"), store.Delete(ctx, "versions/ledgers/1"), ledgers.RebuildLedger(ctx, 1)))
	requireNoError(t, checkMove())
}

func TestMoveWithoutAComparisonKeepsTheLastChangeOfTheSettings(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	original, moved := startBucket(t), startBucket(t)
	clusterID := requireResult(identity.Load(ctx, original.Client, "")).ID
	registry := tenant.NewRegistry(original.Client)
	token, _, err := registry.CreateToken(ctx, "acme", []tenant.Scope{tenant.ScopeRead}, "")
	requireNoError(t, err)
	requireNoError(t, runUntilAccepted(t, original, directory))
	requireNoError(t, original.List(ctx, "", func(info bucket.ObjectInfo) error {
		data, _, err := original.Get(ctx, info.Key, "")
		if errors.Is(err, bucket.ErrNotFound) {
			return nil // A request of the stopped node has deleted its probe.
		}
		return errors.Join(err, moved.Put(ctx, info.Key, data))
	}))
	// No data directory records this change, as with one in the last second before the stop.
	requireNoError(t, registry.RevokeToken(ctx, token.ID))
	requireNoError(t, identity.Rebind(ctx, moved.Client, clusterID))

	knownbug.Expect(t, "Only some nodes refuse a copy that rebind could not compare", func() error {
		if runUntilAccepted(t, moved, directory) == nil && len(requireResult(tenant.NewRegistry(moved.Client).ListTokens(ctx, ""))) > 0 {
			return fmt.Errorf("the node accepted a bucket that has the revoked token %s", token.ID)
		}
		return nil
	})
}
