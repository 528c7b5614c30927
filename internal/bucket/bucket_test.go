package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bench/objstore/objstoretest"
	"ringlog/internal/bucket"
	_ "ringlog/internal/bucket/azure"
	"ringlog/internal/bucket/buckettest"
	_ "ringlog/internal/bucket/gcs"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// testStores is a set of simulated object stores with one key pair.
type testStores struct {
	credentialsFile string
	keyPair         bucket.KeyPair
	endpoints       []string
}

func startStores(t testing.TB, count int) testStores {
	t.Helper()
	stores := testStores{credentialsFile: filepath.Join(t.TempDir(), "credentials")}
	var err error
	stores.keyPair, err = objstore.LoadOrCreateKeyPair(stores.credentialsFile)
	require.NoError(t, err)
	for range count {
		stores.endpoints = append(stores.endpoints, objstoretest.StartServer(t, stores.credentialsFile).URL)
	}
	return stores
}

func (s testStores) openBucket(t testing.TB) *bucket.Client {
	t.Helper()
	client, err := bucket.Open(bucket.Config{URL: bucket.FormatURL("logs", s.endpoints...), CredentialsFile: s.credentialsFile})
	require.NoError(t, err)
	return client
}

func (s testStores) setFaults(t *testing.T, faults objstore.Faults) {
	t.Helper()
	require.NoError(t, objstore.SetFaults(t.Context(), s.endpoints[0], s.keyPair, faults))
}

func requireContent(t *testing.T, client bucket.Bucket, key, expected string) bucket.ETag {
	t.Helper()
	actual, etag, err := client.Get(t.Context(), key, "")
	if err != nil || string(actual) != expected {
		t.Fatalf("object %q: expected %q, actual %q with error %v", key, expected, actual, err)
	}
	return etag
}

func requireListing(t *testing.T, client bucket.Bucket, prefix string, expected []string) {
	t.Helper()
	var actual []string
	require.ErrorIs(t, client.List(t.Context(), prefix, func(info bucket.ObjectInfo) error {
		actual = append(actual, info.Key)
		return nil
	}), nil)
	if !slices.Equal(actual, expected) {
		t.Fatalf("listing of %q: expected %q, actual %q", prefix, expected, actual)
	}
}

// openServer returns an empty bucket on the external server, or else on a simulated store.
func openServer(t *testing.T) *bucket.Client {
	if prefixURL := clustertest.NewPrefixURL(); prefixURL != "" {
		return require.Value(bucket.Open(bucket.Config{URL: prefixURL}))
	}
	return startStores(t, 1).openBucket(t)
}

func runOnEachImplementation(t *testing.T, test func(*testing.T, bucket.Bucket)) {
	if os.Getenv(clustertest.BucketURLVariable) != "" {
		t.Run("external", func(t *testing.T) { test(t, openServer(t)) })
		return
	}
	t.Run("memory", func(t *testing.T) { test(t, buckettest.NewMemory()) })
	t.Run("s3", func(t *testing.T) { test(t, startStores(t, 1).openBucket(t)) })
	t.Run("sharded", func(t *testing.T) { test(t, startStores(t, 3).openBucket(t)) })
}

func TestReadsReturnWrittenBytes(t *testing.T) {
	runOnEachImplementation(t, func(t *testing.T, client bucket.Bucket) {
		ctx := t.Context()
		_, _, err := client.Get(ctx, "a", "")
		require.ErrorIs(t, err, bucket.ErrNotFound)
		require.ErrorIs(t, client.ReadRange(ctx, "a", 0, make([]byte, 1)), bucket.ErrNotFound)
		require.NoError(t, client.Put(ctx, "a", nil))
		emptyETag := requireContent(t, client, "a", "")

		content := []byte(strings.Repeat("0123456789", 100_000))
		require.NoError(t, client.Put(ctx, "a", content))
		actual, etag, err := client.Get(ctx, "a", emptyETag)
		if err != nil || !bytes.Equal(actual, content) {
			t.Fatalf("Get with a stale ETag returned %d bytes and error %v", len(actual), err)
		}
		_, _, err = client.Get(ctx, "a", etag)
		require.ErrorIs(t, err, bucket.ErrNotModified)
		for _, span := range [][2]int{{0, 1}, {3, 70_000}, {len(content) - 5, len(content)}} {
			actual := make([]byte, span[1]-span[0])
			require.NoError(t, client.ReadRange(ctx, "a", int64(span[0]), actual))
			if !bytes.Equal(actual, content[span[0]:span[1]]) {
				t.Errorf("range %v has wrong bytes", span)
			}
		}
		for _, offset := range []int{len(content) - 1, len(content)} {
			if client.ReadRange(ctx, "a", int64(offset), make([]byte, 2)) == nil {
				t.Errorf("reading past the end at offset %d succeeded", offset)
			}
		}
		require.NoError(t, client.Delete(ctx, "a"))
		require.NoError(t, client.Delete(ctx, "a"))
		requireListing(t, client, "", nil)
	})
}

func TestConditionalPutLosesNoUpdate(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEachImplementation(t, func(t *testing.T, client bucket.Bucket) {
		_, err := client.PutIf(t.Context(), "counter", nil, "0123")
		require.ErrorIs(t, err, bucket.ErrConditionFailed)
		var successCount atomic.Int64
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range 10 {
					data, etag, _ := client.Get(t.Context(), "counter", "")
					if _, err := client.PutIf(t.Context(), "counter", append(data, 'x'), etag); err == nil {
						successCount.Add(1)
					} else if !errors.Is(err, bucket.ErrConditionFailed) {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
		requireContent(t, client, "counter", strings.Repeat("x", int(successCount.Load())))
	})
}

func TestKeysAreOpaque(t *testing.T) {
	keys := []string{"t/../../x", "t/a", "t/a b+c%20?d#e&f=<g>", "t/a/", "t/a//b", "t/it's(*)!", "t/" + strings.Repeat("é", 500)}
	runOnEachImplementation(t, func(t *testing.T, client bucket.Bucket) {
		for _, key := range append([]string{"s", "u"}, keys...) {
			require.NoError(t, client.Put(t.Context(), key, []byte(key)))
		}
		for _, key := range keys {
			requireContent(t, client, key, key)
		}
		requireListing(t, client, "t/", keys)
		requireListing(t, client, "t/a b+", keys[2:3])
	})
}

func TestKeysThatDifferInADotAreDistinct(t *testing.T) {
	keys := []string{"t/a", "t/a-/k", "t/a.", "t/a.-", "t/a../k", "t/a./k", "t/a._/k", "t/a/k"}
	runOnEachImplementation(t, func(t *testing.T, client bucket.Bucket) {
		for _, key := range keys {
			require.NoError(t, client.Put(t.Context(), key, []byte(key)))
		}
		for _, key := range keys {
			requireContent(t, client, key, key)
		}
		requireListing(t, client, "t/", keys)
		requireListing(t, client, "t/a.", keys[2:7])
	})
}

func TestServerPassesTheVerification(t *testing.T) {
	client := openServer(t)
	require.NoError(t, client.Verify(t.Context()))
	_, err := client.ReadClock(t.Context(), 0)
	require.NoError(t, err)
}

func TestListOmitsDirectoryMarkers(t *testing.T) {
	client := startStores(t, 1).openBucket(t)
	for _, key := range []string{"ring/", "ring/nodes/", "ring/nodes/a", "ring/nodes_$folder$"} {
		require.NoError(t, client.Put(t.Context(), key, nil))
	}
	requireListing(t, client, "ring/", []string{"ring/nodes/a"})
	requireListing(t, client, "ring/nodes/", []string{"ring/nodes/a"})
}

func TestListSpansPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	client := openServer(t)
	keys := make([]string, 1100)
	var group sync.WaitGroup
	for worker := range 20 {
		group.Go(func() {
			for index := worker; index < len(keys); index += 20 {
				keys[index] = fmt.Sprintf("k/%04d", index)
				if err := client.Put(t.Context(), keys[index], nil); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	requireListing(t, client, "k/", keys)
	requireListing(t, client, "k/0", keys[:1000])

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, client.List(ctx, "k/", func(bucket.ObjectInfo) error { cancel(); return nil }), context.Canceled)
}

func TestConditionalPutWithLostReplyIsNotReportedAsFailed(t *testing.T) {
	stores := startStores(t, 1)
	client := stores.openBucket(t)
	require.NoError(t, client.Put(t.Context(), "opens-a-connection", nil))
	stores.setFaults(t, objstore.Faults{LostReplyRate: 1})
	_, err := client.PutIf(t.Context(), "a", []byte("applied"), "")
	if err == nil || errors.Is(err, bucket.ErrConditionFailed) || status.GetCode(err) != status.Unavailable {
		t.Fatalf("expected an unknown outcome, actual error %v", err)
	}
	stores.setFaults(t, objstore.Faults{})
	requireContent(t, client, "a", "applied")
}

func TestRetriesAreBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	stores := startStores(t, 1)
	stores.setFaults(t, objstore.Faults{ThrottleRate: 1})
	err := stores.openBucket(t).Put(t.Context(), "data/a", nil)
	if err == nil || status.GetCode(err) != status.Unavailable {
		t.Fatalf("expected an unavailable error, actual %v", err)
	}
	const expected = `ringlog_objstore_requests_total{operation="put",prefix="data"} 5`
	if actual := fetchMetrics(t, stores.endpoints[0]); !strings.Contains(actual, expected) {
		t.Errorf("expected %s in:\n%s", expected, actual)
	}
}

func TestWrongSecretIsRejected(t *testing.T) {
	stores := startStores(t, 1)
	content := "[default]\naws_access_key_id = " + stores.keyPair.AccessKeyID + "\naws_secret_access_key = wrong\n"
	require.NoError(t, os.WriteFile(stores.credentialsFile, []byte(content), 0o600))
	require.ErrorIs(t, stores.openBucket(t).Verify(t.Context()), bucket.ErrRejected)
}

func TestVerifyDetectsChangedShards(t *testing.T) {
	slowtest.SkipIfShort(t)
	stores := startStores(t, 2)
	for range 2 {
		require.NoError(t, stores.openBucket(t).Verify(t.Context()))
	}
	requireListing(t, stores.openBucket(t), "", nil)
	slices.Reverse(stores.endpoints)
	require.ErrorIs(t, stores.openBucket(t).Verify(t.Context()), bucket.ErrUnsafe)
	stores.endpoints = stores.endpoints[1:]
	require.ErrorIs(t, stores.openBucket(t).Verify(t.Context()), bucket.ErrUnsafe)
}

// unconditionalBucket ignores the condition of PutIf, as some S3-compatible stores do.
type unconditionalBucket struct{ bucket.Bucket }

func (b unconditionalBucket) PutIf(ctx context.Context, key string, data []byte, _ bucket.ETag) (bucket.ETag, error) {
	return "etag", b.Put(ctx, key, data)
}

func TestVerifyDetectsIgnoredConditions(t *testing.T) {
	client := bucket.NewSharded(buckettest.NewMemory(), unconditionalBucket{buckettest.NewMemory()})
	require.ErrorIs(t, client.Verify(t.Context()), bucket.ErrUnsafe)
}

// nonAtomicBucket checks the condition of PutIf by a read, and writes later.
type nonAtomicBucket struct{ bucket.Bucket }

func (b nonAtomicBucket) PutIf(ctx context.Context, key string, data []byte, expected bucket.ETag) (bucket.ETag, error) {
	if _, etag, _ := b.Get(ctx, key, ""); etag != expected {
		return "", bucket.ErrConditionFailed
	}
	time.Sleep(time.Millisecond)
	if err := b.Put(ctx, key, data); err != nil {
		return "", err
	}
	_, etag, err := b.Get(ctx, key, "")
	return etag, err
}

func TestVerifyDetectsConditionsThatAreNotAtomic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, bucket.NewSharded(nonAtomicBucket{buckettest.NewMemory()}).Verify(t.Context()), bucket.ErrUnsafe)
	})
}

// jitteredBucket delays each PutIf 10 ms longer than the previous one, as the network may.
type jitteredBucket struct {
	bucket.Bucket
	putCount atomic.Int64
}

func (b *jitteredBucket) PutIf(ctx context.Context, key string, data []byte, expected bucket.ETag) (bucket.ETag, error) {
	time.Sleep(time.Duration(b.putCount.Add(1)) * 10 * time.Millisecond)
	return b.Bucket.PutIf(ctx, key, data, expected)
}

// A limit of docs/guarantees.md: if no two probes overlap, the store answers like an atomic one.
func TestVerifyAcceptsAStoreWhoseRaceNoProbeOverlaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &jitteredBucket{Bucket: nonAtomicBucket{buckettest.NewMemory()}}
		require.NoError(t, bucket.NewSharded(store).Verify(t.Context()))
	})
}

func TestOpenNamesTheCauseOfBadConfiguration(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_PROFILE", "GOOGLE_APPLICATION_CREDENTIALS",
		"AZURE_STORAGE_KEY", "AZURE_FEDERATED_TOKEN_FILE", "AZURE_CLIENT_SECRET", "AZURE_CLIENT_CERTIFICATE_PATH"} {
		t.Setenv(name, "")
	}
	for _, name := range []string{"AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"} {
		t.Setenv(name, filepath.Join(t.TempDir(), "missing"))
	}
	for url, expected := range map[string]string{
		"/var/logs": "s3://NAME[/PREFIX]?endpoint=URL",
		"s3://logs/a/../b?endpoint=http://localhost:1": "bucket prefix",
		"s3://logs":                                              "no endpoint",
		"s3://logs?endpoint=localhost:1":                         "http[s]://HOST",
		"s3://logs?endpiont=http://localhost:1":                  "unknown parameter",
		"s3://l?endpoint=http://localhost:1":                     "bucket name",
		"s3://logs?endpoint=http://localhost:1":                  "no bucket credentials",
		"s3://logs?endpoint=http://localhost:1&sse=yes":          "sse is",
		"s3://logs?endpoint=http://localhost:1&sse_kms_key_id=k": "needs sse=aws:kms",
		"gs://logs":          "GOOGLE_APPLICATION_CREDENTIALS",
		"gs://logs?region=a": "unknown parameter",
		"azblob://logs":      "https://ACCOUNT.blob.core.windows.net",
		"azblob://logs?endpoint=http://localhost:1/account": "AZURE_STORAGE_KEY",
	} {
		if _, err := bucket.Open(bucket.Config{URL: url}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: expected an error with %q, actual %v", url, expected, err)
		}
	}
}

func fetchMetrics(t *testing.T, endpoint string) string {
	t.Helper()
	response, err := http.Get(endpoint + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestCheckOfEndpointsSendsOneGetToEach(t *testing.T) {
	stores, registry := startStores(t, 2), prometheus.NewRegistry()
	client := require.Value(bucket.Open(bucket.Config{
		URL: bucket.FormatURL("logs", stores.endpoints...), CredentialsFile: stores.credentialsFile, Registerer: registry,
	}))
	require.NoError(t, client.CheckEndpoints(t.Context(), "ABSENT"))
	var requestCount float64
	for _, family := range require.Value(registry.Gather()) {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "ringlog_bucket_requests_total" {
				requestCount += metric.GetCounter().GetValue()
			}
		}
	}
	require.Equal(t, 2, requestCount)
}
