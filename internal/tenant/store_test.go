package tenant

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

var requireNoError = require.NoError

// fakeCluster has data of the tenants whose ID does not start with "new".
type fakeCluster struct{ isNodeMissing atomic.Bool }

func (*fakeCluster) IsSettingsOwner() bool { return true }

func (c *fakeCluster) CheckAllNodesStarted(context.Context, uint64) error {
	if c.isNodeMissing.Load() {
		return errors.New("a node is missing")
	}
	return nil
}

func (*fakeCluster) HasData(_ context.Context, tenant string) (bool, error) {
	return !strings.HasPrefix(tenant, "new"), nil
}

func newTestStore(t *testing.T, objects bucket.Bucket, filePath string) *Store {
	store, err := NewStore(Config{NodeID: model.NodeID(rand.Text()), FilePath: filePath, Bucket: objects, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	return store
}

// startStore must be called in a synctest bubble.
func startStore(t *testing.T, objects bucket.Bucket, filePath string) *Store {
	return runStore(t, newTestStore(t, objects, filePath), new(fakeCluster))
}

func runStore(t *testing.T, store *Store, cluster Cluster) *Store {
	requireNoError(t, store.Start(t.Context(), AuthToken))
	go func() { _ = store.Run(t.Context(), cluster) }()
	return store
}

// countRequests counts a read of the root and the read of the version marker that follows it as one request.
func countRequests(objects *buckettest.Memory) *atomic.Int64 {
	count := new(atomic.Int64)
	var wasRootRead atomic.Bool
	objects.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		isRead := operation == bucket.OperationGet
		if followsRoot := wasRootRead.Swap(isRead && key == rootKey); !followsRoot || !isRead || key != versionMarkerKey {
			count.Add(1)
		}
		return apply()
	})
	return count
}

func TestLimitsFollowTheFileAndTheOverrides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, objects := filepath.Join(t.TempDir(), "config.yaml"), buckettest.NewMemory()
		writeFile := func(content string) { requireNoError(t, os.WriteFile(path, []byte(content), 0o600)) }
		writeFile("limits: {retention: 2d, baseline_bytes_per_second: 10}\ntenants: {acme: {baseline_bytes_per_second: 20}}")
		store, registry := startStore(t, objects, path), NewRegistry(objects)
		checkLimits := func(baseline int64, retention time.Duration) {
			t.Helper()
			time.Sleep(PropagationTime)
			expected := DefaultLimits
			expected.BaselineBytesPerSecond, expected.Retention = baseline, retention
			checkEqual(t, map[string]Limits{"acme": expected}, store.ListLimits())
			checkEqual(t, map[string]int64{"acme": expected.BaselineBytesPerSecond}, store.ListBaselines())
		}
		checkLimits(20, 48*time.Hour)
		checkEqual(t, int64(10), store.GetLimits("other").BaselineBytesPerSecond)

		requireNoError(t, setOverrides(t, registry, "acme", Overrides{BaselineBytesPerSecond: 30}))
		requireNoError(t, setOverrides(t, registry, "acme", Overrides{Retention: Duration(time.Hour)}))
		checkLimits(30, time.Hour)
		requireNoError(t, registry.UpdateOverrides(t.Context(), "acme", true, func(Overrides) (Overrides, error) { return Overrides{}, nil }))
		writeFile("tenants: {acme: {baseline_bytes_per_second: 40, retention: 90d}}")
		checkLimits(40, 90*24*time.Hour)

		writeFile("tenants: {acme: {unknown: 1}}")
		checkLimits(40, 90*24*time.Hour)
		// One poll sees a file that is truncated for rewriting.
		time.Sleep(filePollInterval / 2)
		writeFile("")
		time.Sleep(filePollInterval)
		requireNoError(t, os.Remove(path))
		checkLimits(40, 90*24*time.Hour)
	})
}

func TestConcurrentChangesSurviveLostReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		store := startStore(t, objects, "")
		var writeCount atomic.Int64
		objects.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
			time.Sleep(time.Millisecond)
			err := apply()
			if operation == bucket.OperationPutIf && writeCount.Add(1)%4 == 0 {
				return errors.New("reply lost")
			}
			return err
		})
		const tenantCount = 100
		var group sync.WaitGroup
		for i := range tenantCount {
			group.Go(func() {
				if err := setOverrides(t, store.Registry, fmt.Sprint("tenant-", i), Overrides{BaselineBytesPerSecond: Quantity(i + 1)}); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		time.Sleep(PropagationTime)
		checkEqual(t, tenantCount, len(store.ListLimits()))
		for i := range tenantCount {
			checkEqual(t, int64(i+1), store.GetLimits(fmt.Sprint("tenant-", i)).BaselineBytesPerSecond)
		}

		requestCount := countRequests(objects)
		time.Sleep(time.Minute)
		if actual := requestCount.Load(); actual > 30 {
			t.Errorf("an idle node sent %d requests in a minute; expected at most 30", actual)
		}
	})
}

func TestTokenLifecycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		store, registry := startStore(t, objects, ""), NewRegistry(objects)
		checkRefused := func(credential string, expected status.Code) {
			t.Helper()
			if _, err := store.VerifyToken(t.Context(), credential); err == nil || status.GetCode(err) != expected {
				t.Fatalf("credential %q: expected status %d, actual error %v", credential, expected, err)
			}
		}
		token, credential, err := registry.CreateToken(t.Context(), "acme", []Scope{ScopeWrite}, "agent")
		requireNoError(t, err)
		verified, err := store.VerifyToken(t.Context(), credential)
		requireNoError(t, err)
		checkEqual(t, []any{"acme", true, false}, []any{verified.Tenant, verified.HasScope(ScopeWrite), verified.HasScope(ScopeRead)})
		stored, _, err := objects.Get(t.Context(), getPageKey(registry, getPageIndex(token.ID)), "")
		requireNoError(t, err)
		if secret := credential[strings.LastIndexByte(credential, '_')+1:]; strings.Contains(string(stored), secret) {
			t.Error("the bucket holds the secret")
		}
		const unknown = credentialPrefix + "0123456789abcdef_secret"
		for _, invalid := range []string{"", credential + "x", credential[:len(credential)-1], unknown} {
			checkRefused(invalid, status.Unauthenticated)
		}

		objects.SetHook(func(context.Context, bucket.Operation, string, func() error) error { return errors.New("outage") })
		time.Sleep(time.Hour)
		_, err = store.VerifyToken(t.Context(), credential)
		requireNoError(t, err)
		checkRefused(unknown, status.Unavailable)
		objects.SetHook(nil)

		requireNoError(t, registry.RevokeToken(t.Context(), token.ID))
		time.Sleep(PropagationTime)
		checkRefused(credential, status.Unauthenticated)
		tokens, err := registry.ListTokens(t.Context(), "")
		requireNoError(t, err)
		if len(tokens) != 1 || tokens[0].ID != token.ID || tokens[0].Revoked.IsZero() {
			t.Errorf("expected the one revoked token %s, actual %+v", token.ID, tokens)
		}
		checkEqual(t, status.NotFound, status.GetCode(registry.RevokeToken(t.Context(), "0123456789abcdef")))
	})
}

func TestUnknownTokensCannotFloodTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		store, requestCount := startStore(t, objects, ""), countRequests(objects)
		var group sync.WaitGroup
		for i := range 10_000 {
			group.Go(func() {
				if _, err := store.VerifyToken(t.Context(), fmt.Sprintf("%s%016x_secret", credentialPrefix, i)); !errors.Is(err, errInvalidToken) {
					t.Errorf("expected %v, actual %v", errInvalidToken, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		if actual := requestCount.Load(); actual > 42 {
			t.Errorf("10 seconds of unknown tokens caused %d requests; expected at most 42", actual)
		}
	})
}

func TestCreateTokenValidatesScopes(t *testing.T) {
	registry := NewRegistry(buckettest.NewMemory())
	for _, test := range []struct {
		tenant  string
		scopes  []Scope
		isValid bool
	}{
		{"", []Scope{ScopeOperator}, true},
		{"acme", []Scope{ScopeWrite, ScopeRead}, true},
		{"acme", []Scope{ScopeOperator}, false},
		{"", []Scope{ScopeOperator, ScopeRead}, false},
		{"", []Scope{ScopeRead}, false},
		{"acme", []Scope{"admin"}, false},
		{"acme", nil, false},
	} {
		if _, _, err := registry.CreateToken(t.Context(), test.tenant, test.scopes, ""); (err == nil) != test.isValid {
			t.Errorf("tenant %q, scopes %v: expected valid = %t, actual error %v", test.tenant, test.scopes, test.isValid, err)
		}
	}
}

func setOverrides(t *testing.T, registry *Registry, tenant string, changes Overrides) error {
	return registry.UpdateOverrides(t.Context(), tenant, true, func(current Overrides) (Overrides, error) { return current.Merge(changes), nil })
}

func getPageKey(registry *Registry, index int) string {
	return registry.content.Load().root.Value.Pages[index].Key
}

func TestParsingOfTheFileShrinksTheCache(t *testing.T) {
	const content = "limits: {retention: 60d}"
	var sizes []int64
	_, err := NewStore(Config{
		FilePath: writeConfigFile(t, content), Bucket: buckettest.NewMemory(), AddUnreservedBytes: func(size int64) { sizes = append(sizes, size) },
	})
	requireNoError(t, err)
	if len(sizes) != 2 || sizes[0] < 10*int64(len(content)) || sizes[1] != -sizes[0] {
		t.Errorf("AddUnreservedBytes got %v, expected a multiple of the file's size, and then its release", sizes)
	}
}
