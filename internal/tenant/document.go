package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/envelope"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// header starts the root and each page.
type header struct {
	Format int `json:"format"`
	// Version is incremented by each write, so that no ETag repeats.
	Version uint64 `json:"version"`
}

func (h *header) getHeader() *header { return h }

type document interface{ getHeader() *header }

// root is the only object that nodes poll. It is written after the page that it announces.
type root struct {
	header
	// PageVersions holds a lower bound of each page's version; 0 if no write of the page was announced.
	PageVersions [pageCount]uint64 `json:"page_versions"`
}

// page holds the overrides and the tokens whose tenant ID or token ID hashes to it.
type page struct {
	header
	Overrides map[string]Overrides   `json:"overrides"`
	Tokens    map[string]storedToken `json:"tokens"`
}

func getPageIndex(id string) int  { return int(crc32.ChecksumIEEE([]byte(id)) % pageCount) }
func getPageKey(index int) string { return fmt.Sprintf("settings/page-%02d.json", index) }

// readDocument reads key into target. A missing object leaves target unchanged and has the ETag "".
func readDocument(ctx context.Context, store bucket.Bucket, key string, cached bucket.ETag, target document) (bucket.ETag, error) {
	data, etag, err := store.Get(ctx, key, cached)
	if errors.Is(err, bucket.ErrNotFound) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	if err := envelope.UnmarshalJSON(data, formatVersion, target); err != nil {
		return "", fmt.Errorf("decode %s: %w", key, err)
	}

	return etag, nil
}

// updateDocument reads key into the empty document that create returns, applies modify, and writes the result by
// conditional PUT, until a write succeeds. It returns the version written. modify must be idempotent, since a PUT
// whose reply was lost may have applied.
func updateDocument[D document](ctx context.Context, store bucket.Bucket, key string, create func() D, modify func(D) error) (uint64, error) {
	for attempt := 1; ; attempt++ {
		target := create()
		etag, err := readDocument(ctx, store, key, "", target)
		if err == nil {
			if err := modify(target); err != nil {
				return 0, err
			}
			written := target.getHeader()
			*written = header{Format: formatVersion, Version: written.Version + 1}
			var data []byte
			if data, err = json.Marshal(target); err != nil {
				return 0, err
			}
			if _, err = store.PutIf(ctx, key, data, etag); err == nil {
				return written.Version, nil
			}
		}
		if attempt == maxUpdateAttempts {
			return 0, status.Errorf(status.Unavailable, "update of %s failed %d times: %w", key, attempt, err)
		}
		if !wait.Sleep(ctx, rand.N(time.Duration(attempt)*updateBackoffStep)) {
			return 0, fmt.Errorf("update of %s: %w (last error: %w)", key, ctx.Err(), err)
		}
	}
}
