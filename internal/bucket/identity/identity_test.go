package identity

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/bench/objstore/objstoretest"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/goldentest"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// testStores starts object stores that accept one key pair.
type testStores struct {
	*testing.T
	credentialsFile string
	// hidesStoreID makes the endpoints behave like those of any other S3 server.
	hidesStoreID bool
}

func newTestStores(t *testing.T) testStores {
	return testStores{T: t, credentialsFile: filepath.Join(t.TempDir(), "credentials")}
}

func (s testStores) startStore() *url.URL {
	server := objstoretest.StartServer(s.T, s.credentialsFile)
	return &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
}

// openOnNewPort returns a client of path in store, and the server of its new endpoint.
func (s testStores) openOnNewPort(store *url.URL, path string) (*bucket.Client, *httptest.Server) {
	proxy := httputil.NewSingleHostReverseProxy(store)
	proxy.ModifyResponse = func(response *http.Response) error {
		if s.hidesStoreID {
			response.Header.Del(bucket.StoreIDHeader)
		}
		return nil
	}
	// Tests close the server and expect refusals, so no other test may get its port.
	listener, err := net.Listen("tcp", clustertest.FindFreeAddress(s.T))
	require.NoError(s.T, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: proxy}}
	server.Start()
	s.Cleanup(server.Close)
	return s.openBucket(path, server.URL), server
}

func (s testStores) openBucket(path, endpoint string) *bucket.Client {
	client, err := bucket.Open(bucket.Config{URL: bucket.FormatURL(path, endpoint), CredentialsFile: s.credentialsFile})
	require.NoError(s.T, err)
	return client
}

func (s testStores) createBucket() *bucket.Client {
	return s.openBucket("logs", s.startStore().String())
}

func requireLoad(t *testing.T, store *bucket.Client) Identity {
	t.Helper()
	loaded, err := Load(t.Context(), store, "")
	require.NoError(t, err)
	return loaded
}

func copyIdentity(t *testing.T, source, target bucket.Bucket) {
	t.Helper()
	data, _, err := source.Get(t.Context(), idKey, "")
	require.NoError(t, err)
	require.NoError(t, target.Put(t.Context(), idKey, data))
}

func TestCopyIsRefusedAndOtherEndpointIsAccepted(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hidesStoreID := range []bool{false, true} {
		stores := newTestStores(t)
		stores.hidesStoreID = hidesStoreID
		store := stores.startStore()
		original, firstEndpoint := stores.openOnNewPort(store, "logs")
		expected := requireLoad(t, original).GetRPCName()

		copyInOtherStore, _ := stores.openOnNewPort(stores.startStore(), "logs")
		for _, copied := range []*bucket.Client{copyInOtherStore, stores.openBucket("logs/drill", firstEndpoint.URL)} {
			copyIdentity(t, original, copied)
			_, err := Load(t.Context(), copied, "")
			require.ErrorIs(t, err, bucket.ErrUnsafe)
			require.NoError(t, Rebind(t.Context(), copied, requireLoad(t, original).ID))
			if requireLoad(t, copied).GetRPCName() == expected {
				t.Error("the rebound copy can talk to the original")
			}
		}

		alias, secondEndpoint := stores.openOnNewPort(store, "logs")
		requireLoad(t, alias)
		firstEndpoint.Close()
		if actual := requireLoad(t, alias).GetRPCName(); actual != expected {
			t.Errorf("expected cluster %s at the second endpoint, actual %s", expected, actual)
		}

		moved, _ := stores.openOnNewPort(store, "logs")
		secondEndpoint.Close()
		if _, err := Load(t.Context(), moved, ""); (err != nil) != hidesStoreID {
			t.Errorf("moved store with hidesStoreID %t: error %v", hidesStoreID, err)
		}
	}
}

func TestConcurrentFirstStartsAgree(t *testing.T) {
	slowtest.SkipIfShort(t)
	stores := newTestStores(t)
	stores.hidesStoreID = true
	store := stores.startStore()
	names := make([]string, 8)
	var starts sync.WaitGroup
	for index := range names {
		client, _ := stores.openOnNewPort(store, "logs")
		starts.Go(func() {
			loaded, err := Load(t.Context(), client, "")
			if err := errors.Join(err, client.Put(t.Context(), "ring/nodes/a", nil)); err != nil {
				t.Error(err)
			}
			names[index] = loaded.GetRPCName()
		})
	}
	starts.Wait()
	for _, name := range names {
		if name != names[0] {
			t.Fatalf("expected one identity, actual %q", names)
		}
	}
}

func TestMissingObjectIsNotCreatedAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		dataKey string
		hasDisk bool
	}{{"other", true}, {"ring/nodes/a", false}, {"tenants/a/1", false}} {
		ctx := t.Context()
		store := newTestStores(t).createBucket()
		running := requireLoad(t, store)
		require.NoError(t, running.Verify(ctx, store))
		require.NoError(t, errors.Join(store.Put(ctx, test.dataKey, nil), store.Delete(ctx, idKey)))
		diskClusterID := ""
		if test.hasDisk {
			diskClusterID = running.ID
		}
		_, loadErr := Load(ctx, store, diskClusterID)
		for _, err := range []error{loadErr, running.Verify(ctx, store)} {
			if !errors.Is(err, document.ErrDamaged) || !strings.Contains(err.Error(), "object "+idKey) {
				t.Errorf("%+v: expected damage of the deleted key, actual error %v", test, err)
			}
		}
		_, _, err := store.Get(ctx, idKey, "")
		require.ErrorIs(t, err, bucket.ErrNotFound)

		require.NoError(t, Rebind(ctx, store, running.ID))
		_, err = Load(ctx, store, running.ID)
		require.NoError(t, err)
	}
}

func TestCorruptObjectIsReportedAsDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	ctx := t.Context()
	store := newTestStores(t).createBucket()
	running := requireLoad(t, store)
	for _, content := range []string{"junk", "{}", `{"format":2}`, `{"format":2,"id":1}`, `{"format":5,"id":1}`} {
		require.NoError(t, store.Put(ctx, idKey, []byte(content)))
		// An object of a later release must not be deleted.
		isCorrupt := !strings.Contains(content, `"format":5`)
		_, loadErr := Load(ctx, store, running.ID)
		for _, err := range []error{loadErr, Rebind(ctx, store, running.ID)} {
			if err == nil || !strings.Contains(err.Error(), "object "+idKey) || errors.Is(err, document.ErrDamaged) != isCorrupt ||
				strings.Contains(err.Error(), "delete it and run `ringlog admin rebind`") != isCorrupt {
				t.Errorf("content %s: expected damage %t, actual error %v", content, isCorrupt, err)
			}
		}
	}
}

func TestUnboundBucketAndItsCopyKeepTheIDButCannotTalk(t *testing.T) {
	slowtest.SkipIfShort(t)
	stores := newTestStores(t)
	original, copied := stores.createBucket(), stores.createBucket()
	require.NoError(t, original.Put(t.Context(), idKey, []byte(`{"format":1,"id":"OLD"}`)))
	copyIdentity(t, original, copied)
	first, second := requireLoad(t, original), requireLoad(t, copied)
	if first.ID != "OLD" || second.ID != "OLD" || first.GetRPCName() == second.GetRPCName() {
		t.Errorf("expected the ID OLD with two bindings, actual %s and %s", first.GetRPCName(), second.GetRPCName())
	}
}

func requireGoldenCodec[Value any](t *testing.T, name string, value Value, codec document.Codec[Value]) {
	t.Helper()
	encode := func(value Value) ([]byte, error) { return codec.Encode(value, 7) }
	goldentest.RequireCodec(t, name, value, encode, func(data []byte) (Value, error) {
		decoded, _, err := codec.Decode(data)
		return decoded, err
	})
}

func TestStoredFormats(t *testing.T) {
	location := bucket.Location{Path: "logs/team", Endpoints: []string{"https://store.example"}, StoreID: "1@2"}
	bound, codec := storedID{ID: "ID", Binding: "0123456789abcdef", Locations: []bucket.Location{location}}, newIDDocument(nil).Codec
	released, err := os.ReadFile("testdata/v2-id.json")
	require.NoError(t, err)
	if actual, _, err := codec.Decode(released); err != nil || !reflect.DeepEqual(actual, bound) {
		t.Errorf("format 2 was decoded as %+v with error %v, expected %+v", actual, err, bound)
	}
	bound.Stage, bound.RestoreSource = stageRestoring, "backup 1 of cluster OLD"
	requireGoldenCodec(t, "v3-id.json", bound, codec)
	bound.FirstID = "OLD"
	requireGoldenCodec(t, "v4-id.json", bound, codec)
}
