package tenant

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/wait"
)

// The identity of an import depends on the deletions of expiredEntries, which a manifest's later expiries no longer show. So the
// settings' owner copies them to one further object, from which a repair restores those of a lost page.

const expiryCopyKey = "cluster/expired-lines"

var expiryCopyCodec = document.NewJSONCodec[expiryCopy](envelope.Format{Magic: "RSE", Version: 1})

// expiryCopy holds the result of selectExpiredEntries at SettingsVersion.
type expiryCopy struct {
	SettingsVersion uint64                    `json:"settings_version"`
	Expired         map[string]expiredEntries `json:"expired"`
}

// selectExpiredEntries returns the expiredEntries that have a deletion, by tenant, or nil if there is none.
func (c *registryContent) selectExpiredEntries() (byTenant map[string]expiredEntries) {
	for index := range c.pages {
		for tenant, expired := range c.pages[index].Expired {
			if len(expired.Deletions)+len(expired.Unchecked) == 0 {
				continue
			}
			if byTenant == nil {
				byTenant = map[string]expiredEntries{}
			}
			byTenant[tenant] = expired
		}
	}
	return byTenant
}

// getExpiryCopyDocument returns a document that reads a corrupt object as an empty one.
func (r *Registry) getExpiryCopyDocument() document.Document[expiryCopy] {
	codec := expiryCopyCodec
	codec.Decode = func(data []byte) (expiryCopy, uint64, error) {
		value, version, err := expiryCopyCodec.Decode(data)
		if errors.Is(err, document.ErrCorrupt) {
			return expiryCopy{}, 0, nil
		}
		return value, version, err
	}
	return document.Document[expiryCopy]{Bucket: r.bucket, Key: expiryCopyKey, Codec: codec}
}

// saveExpiryCopy makes the copy equal to the settings, and returns its Expired.
func (r *Registry) saveExpiryCopy(ctx context.Context) (saved map[string]expiredEntries, _ error) {
	object := r.getExpiryCopyDocument()
	stored, err := object.Read(ctx, document.Snapshot[expiryCopy]{})
	if err != nil || !stored.Exists() && r.content.Load().selectExpiredEntries() == nil {
		return nil, err
	}
	_, err = object.Update(ctx, stored, func(current document.Snapshot[expiryCopy], _ bool) (*expiryCopy, error) {
		// The settings are read after the copy, so the conditional PUT of a paused node cannot replace a later copy.
		if err := r.Refresh(ctx); err != nil {
			return nil, err
		}
		content := r.content.Load()
		if saved = content.selectExpiredEntries(); reflect.DeepEqual(saved, current.Value.Expired) {
			return nil, nil
		}
		return &expiryCopy{SettingsVersion: content.root.Version, Expired: saved}, nil
	})
	return saved, err
}

// runExpiryCopier calls saveExpiryCopy on the settings' owner after each change of the deletions, until ctx ends. It also calls it at
// first, since a salvaged bucket may have the copy of later settings.
func (s *Store) runExpiryCopier(ctx context.Context, cluster Cluster) {
	var comparedContent *registryContent
	var saved map[string]expiredEntries
	hasSaved := false
	for wait.Sleep(ctx, recordInterval) {
		content := s.content.Load()
		if content == comparedContent || !cluster.IsSettingsOwner() {
			continue
		}
		if hasSaved && reflect.DeepEqual(saved, content.selectExpiredEntries()) {
			comparedContent = content
		} else if next, err := s.saveExpiryCopy(ctx); err == nil {
			saved, hasSaved = next, true
		} else if ctx.Err() == nil {
			s.reportReloadError("bucket", fmt.Errorf("save %s: %w", expiryCopyKey, err))
			wait.Sleep(ctx, recordReportInterval)
		}
	}
}

// restoreExpiryCopy gives t the copy's element of each tenant whose page is missing or older.
func (r *Registry) restoreExpiryCopy(ctx context.Context, t *transaction) error {
	stored, err := r.getExpiryCopyDocument().Read(ctx, document.Snapshot[expiryCopy]{})
	for tenant, expired := range stored.Value.Expired {
		if index := getPageIndex(tenant); t.pages[index].Version < stored.Value.SettingsVersion {
			t.editPage(index).Expired[tenant] = expired
		}
	}
	return err
}
