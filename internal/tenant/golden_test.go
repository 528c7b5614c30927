package tenant

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"regexp"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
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
	for _, directory := range []string{"v1", "v2", "v3", "v4"} {
		store := newTestStore(t, loadGoldenBucket(t, directory), "")
		requireNoError(t, store.Refresh(t.Context()))
		checkEqual(t, Overrides{
			BaselineBytesPerSecond: 1e6, Retention: Duration(36 * time.Hour), MaxLineBytes: 4096, MaxMetadataBytes: 1024,
			MaxMetadataPairs: 16, Spreading: SpreadRoundRobin, MaxConcurrentQueries: defaultOverrides.MaxConcurrentQueries,
		}, store.GetEffectiveValues("acme"))
		checkEqual(t, directory == "v4", store.CheckTokensConfirmed() != nil)
		actual, _ := store.content.Load().findToken(tokenID)
		checkEqual(t, storedToken{Hash: hash[:], Token: Token{
			ID: tokenID, Tenant: "acme", Scopes: []Scope{ScopeRead, ScopeWrite}, Description: "agents", Created: created, Revoked: created.Add(time.Hour),
		}}, actual)
	}
}

func TestStartMigratesEarlierFormats(t *testing.T) {
	randomSuffix := regexp.MustCompile(`[A-Z2-7]{26}`)
	for _, directory := range []string{"v1", "v2", "v3"} {
		objects := loadGoldenBucket(t, directory)
		requireNoError(t, objects.Put(t.Context(), ringKey, nil))
		store := newTestStore(t, objects, writeConfigFile(t, "tenants: {other: {retention: 90d}}"))
		requireNoError(t, store.Start(t.Context(), AuthToken))
		requireNoError(t, objects.Delete(t.Context(), ringKey))
		for key, content := range readObjects(t, objects, "") {
			checkEqual(t, true, hasValidChecksum(content))
			if key == versionMarkerKey {
				// The hash covers the random keys.
				marker, version, err := versionMarkerCodec.Decode(content)
				requireNoError(t, err)
				checkEqual(t, store.content.Load().root.Hash, marker.Hashes[0])
				marker.Hashes[0] = 0
				content, err = versionMarkerCodec.Encode(marker, version)
				requireNoError(t, err)
			}
			if key == rootKey {
				// The checksum covers the random keys.
				decoded, _, err := rootCodec.Decode(content)
				requireNoError(t, err)
				for index, reference := range decoded.Pages {
					decoded.Pages[index].Key = randomSuffix.ReplaceAllString(reference.Key, "RANDOM")
				}
				decoded.HasUnconfirmedTokens = true // The golden root pins this member too.
				content, err = encodeObject(decoded)
				requireNoError(t, err)
			}
			if directory == "v2" {
				goldentest.RequireBytes(t, "v4/"+randomSuffix.ReplaceAllString(key, "RANDOM"), content)
			}
		}
		migrated, expected := NewRegistry(objects), NewRegistry(loadGoldenBucket(t, "v2"))
		requireNoError(t, errors.Join(migrated.Refresh(t.Context()), expected.Refresh(t.Context())))
		listValues := func(content *registryContent) []any {
			values := []any{content.root.Value.AuthMode, content.root.Value.Suspension}
			for _, current := range content.pages {
				values = append(values, current.Overrides, current.Tokens, current.Retentions)
			}
			return values
		}
		checkEqual(t, listValues(expected.content.Load()), listValues(migrated.content.Load()))
	}
}

func TestCutoffsKeepTheirFormat(t *testing.T) {
	floor := newExpiryDeletion(100, 0)
	floor.ExemptSelectors = []string{`{app="a"}`}
	expected := page{header: header{Format: formatVersion, Version: 2}, Expired: map[string]expiryState{"acme": {
		IsExpiring: true, Floors: model.Deletions{floor}, CancelableUntil: time.Unix(1_800_000_000, 0).UTC(), MinVersion: 1,
	}}}
	data, err := encodeObject(expected)
	requireNoError(t, err)
	goldentest.RequireBytes(t, "v5-cutoff-page.json", data)
	var decoded page
	requireNoError(t, decodeObject("page", data, &decoded))
	checkEqual(t, expected.Expired, decoded.Expired)

	data, err = encodeObject(root{header: header{Format: cutoffFormat, Version: 2}, ExpiryTime: 200, CutoffStage: stageComplete})
	requireNoError(t, err)
	goldentest.RequireBytes(t, "v5-cutoff-root.json", data)
}
