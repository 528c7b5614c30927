package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/bench/objstore/objstoretest"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/slowtest"
	"ringlog/internal/vfs"
	"ringlog/internal/write/ingester"
)

type servedBucket struct {
	*bucket.Client
	config bucket.Config
}

// startBucket serves an empty bucket, and calls beforeWrite with the path of each PUT.
func startBucket(t *testing.T, beforeWrite func(path string)) servedBucket {
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	handler := objstoretest.NewHandler(t, credentialsFile)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			beforeWrite(request.URL.Path)
		}
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	config := bucket.Config{URL: bucket.FormatURL("logs", server.URL), CredentialsFile: credentialsFile}
	return servedBucket{require.Value(bucket.Open(config)), config}
}

// openDiskWithState returns a new data directory whose replica of partition 1 has state.
func openDiskWithState(t *testing.T, state replica.State) *ingester.Disk {
	directory := t.TempDir()
	disk := require.Value(ingester.OpenDisk(directory))
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	stateFile := require.Value(cbor.Marshal(map[string]any{"Partition": 1, "State": state}))
	require.NoError(t, vfs.OS{}.MakeDirectory(filepath.Join(directory, "replicas")))
	require.NoError(t, vfs.WriteChecked(vfs.OS{}, filepath.Join(directory, "replicas", "1.state"), 1, stateFile))
	return disk
}

func TestMoveAfterTheRebuildOfALostLedgerIsAccepted(t *testing.T) {
	ctx, store := t.Context(), startBucket(t, func(string) {})
	published := model.NewIDSet(model.ID{Sequence: 1})
	ledgers := catalog.NewStore(catalog.Config{Bucket: store.Client})
	require.NoError(t, ledgers.MarkPublished(ctx, 1, published))
	disk := openDiskWithState(t, replica.State{LastPublishedNotices: published})
	checkMove := func() error { return new(node).checkMoveIsComplete(ctx, &services{bucket: store.Client, disk: disk}) }
	require.NoError(t, checkMove())

	require.NoError(t, errors.Join(store.Delete(ctx, "ledgers/1"), store.Delete(ctx, "versions/ledgers/1"), ledgers.RebuildLedger(ctx, 1)))
	require.NoError(t, checkMove())
}

func TestNodeExitsIfTheBucketIsMarkedAsMovedBeforeItsRegistration(t *testing.T) {
	slowtest.SkipIfShort(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stores := make(chan servedBucket, 1)
	store := startBucket(t, func(path string) {
		if strings.HasSuffix(path, "/ring/nodes/late") && len(stores) > 0 {
			store := <-stores
			binding := require.Value(identity.ReadStatus(ctx, store)).Binding
			require.NoError(t, identity.MarkMoved(ctx, store, binding, bucket.Location{Path: "new"}))
		}
	})
	stores <- store
	err := Run(ctx, store.newNodeConfig(t, "late", slog.DiscardHandler))
	if !errors.Is(err, bucket.ErrUnsafe) {
		t.Fatalf("expected the node to exit with %v, actual error %v", bucket.ErrUnsafe, err)
	}
}

func (b servedBucket) newNodeConfig(t *testing.T, id model.NodeID, logHandler slog.Handler) Config {
	return Config{
		NodeID: id, Zone: string(id), Roles: ring.AllRoles, DataDirectory: t.TempDir(),
		HTTPAddress: clustertest.FindFreeAddress(t), RPCAddress: clustertest.FindFreeAddress(t),
		BucketURL: b.config.URL, BucketCredentialsFile: b.config.CredentialsFile, IsLocalCluster: true,
		MemoryLimit: 4 << 30, Logger: slog.New(logHandler),
	}
}

// logObserver is an io.Writer that receives each record of a slog.TextHandler.
type logObserver func(record string)

func (observe logObserver) Write(record []byte) (int, error) {
	observe(string(record))
	return len(record), nil
}

func TestNodesThatWereStartingDuringAMoveGetNoPartition(t *testing.T) {
	if testing.Short() {
		t.Skip("starts three nodes")
	}
	errRefused, errRingWritten := errors.New("the controller saw the mark"), errors.New("the controller wrote a ring")
	timeoutContext, cancelTimeout := context.WithTimeout(t.Context(), time.Minute)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(timeoutContext)
	isMarked, openedWALs := make(chan struct{}), make(chan struct{}, model.ReplicaCount)
	store := startBucket(t, func(path string) {
		if strings.HasSuffix(path, ring.Key) {
			cancel(errRingWritten)
		} else if strings.HasSuffix(path, ring.LeaseKey) {
			select {
			case <-isMarked:
			case <-ctx.Done():
			}
		}
	})
	logHandler := slog.NewTextHandler(logObserver(func(record string) {
		// A node opens its WAL after its last read of the mark.
		if strings.Contains(record, "opened the WAL") {
			openedWALs <- struct{}{}
		} else if strings.Contains(record, "round failed") && strings.Contains(record, "has moved to") {
			cancel(errRefused)
		}
	}), nil)
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer cancel(nil)
	for _, id := range []model.NodeID{"a", "b", "c"} {
		config := store.newNodeConfig(t, id, logHandler)
		config.Controller.ExpectedNodeCount = model.ReplicaCount
		nodes.Go(func() { cancel(Run(ctx, config)) })
	}
	for range model.ReplicaCount {
		select {
		case <-openedWALs:
		case <-ctx.Done():
			t.Fatal(context.Cause(ctx))
		}
	}
	binding := require.Value(identity.ReadStatus(ctx, store)).Binding
	require.NoError(t, identity.MarkMoved(ctx, store, binding, bucket.Location{Path: "new"}))
	close(isMarked)
	<-ctx.Done()
	if cause := context.Cause(ctx); !errors.Is(cause, errRefused) {
		t.Fatalf("expected %q, actual %q", errRefused, cause)
	}
}
