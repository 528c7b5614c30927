package tenant

import (
	"crypto/sha256"
	"io/fs"
	"os"
	"regexp"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
)

// loadGoldenBucket returns a bucket with the files under testdata/directory.
func loadGoldenBucket(t *testing.T, directory string) *buckettest.Memory {
	objects, files := buckettest.NewMemory(), os.DirFS("testdata/"+directory)
	keys, err := fs.Glob(files, "*/*")
	requireNoError(t, err)
	for _, key := range keys {
		content, err := fs.ReadFile(files, key)
		requireNoError(t, err)
		requireNoError(t, objects.Put(t.Context(), key, content))
	}
	return objects
}

// The keys pin the hash that assigns an ID to its page.
func TestEveryFormatOpensWhole(t *testing.T) {
	const tokenID, credential = "0123456789abcdef", "ringlog_0123456789abcdef_SECRET"
	hash, created := sha256.Sum256([]byte(credential)), time.Unix(1_800_000_000, 0).UTC()
	for _, directory := range []string{"v1", "v2"} {
		store := newTestStore(t, loadGoldenBucket(t, directory), "")
		requireNoError(t, store.Refresh(t.Context()))
		checkEqual(t, Overrides{
			BaselineBytesPerSecond: 1e6, Retention: Duration(36 * time.Hour), MaxLineBytes: 4096, MaxMetadataBytes: 1024,
			MaxMetadataPairs: 16, Spreading: SpreadRoundRobin,
		}, store.GetEffectiveValues("acme"))
		actual, _ := store.content.Load().findToken(tokenID)
		checkEqual(t, storedToken{Hash: hash[:], Token: Token{
			ID: tokenID, Tenant: "acme", Scopes: []Scope{ScopeRead, ScopeWrite}, Description: "agents", Created: created, Revoked: created.Add(time.Hour),
		}}, actual)
	}
}

func TestStartMigratesFormat1ToFormat2(t *testing.T) {
	objects := loadGoldenBucket(t, "v1")
	requireNoError(t, objects.Put(t.Context(), ringKey, nil))
	requireNoError(t, newTestStore(t, objects, writeConfigFile(t, "tenants: {other: {retention: 90d}}")).Start(t.Context(), AuthToken))
	requireNoError(t, objects.Delete(t.Context(), ringKey))
	randomSuffix := regexp.MustCompile(`[A-Z2-7]{26}`)
	for key, content := range readObjects(t, objects, "") {
		goldentest.RequireBytes(t, "v2/"+randomSuffix.ReplaceAllString(key, "RANDOM"), randomSuffix.ReplaceAll(content, []byte("RANDOM")))
	}
}
