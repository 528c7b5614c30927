package tenant

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/wait"
)

// The manifests do not show the deletions of expiryState, on which identities depend, nor a reset of the cutoffs. So the
// settings' owner copies them to one further object, from which a repair restores those of a lost page.

const expiryCopyKey = "cluster/expired-lines"

var expiryCopyCodec = document.NewJSONCodec[expiryCopy](envelope.Format{Magic: "RSE", Version: 1})

// expiryCopy holds the result of selectExpiryStates at SettingsVersion.
type expiryCopy struct {
	SettingsVersion uint64                 `json:"settings_version"`
	Expired         map[string]expiryState `json:"expired"`
}

// selectExpiryStates returns the expiryState that have a deletion, a floor or a MinVersion, by tenant, or nil if there is none.
func (c *registryContent) selectExpiryStates() (byTenant map[string]expiryState) {
	for index := range c.pages {
		for tenant, expired := range c.pages[index].Expired {
			if len(expired.Deletions)+len(expired.Unchecked)+len(expired.Floors) == 0 && expired.MinVersion == 0 {
				continue
			}
			if byTenant == nil {
				byTenant = map[string]expiryState{}
			}
			// A repair needs neither field, and each change of one would rewrite the copy.
			expired.IsExpiring, expired.CancelableUntil = false, time.Time{}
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
func (r *Registry) saveExpiryCopy(ctx context.Context) (saved map[string]expiryState, _ error) {
	object := r.getExpiryCopyDocument()
	stored, err := object.Read(ctx, document.Snapshot[expiryCopy]{})
	if err != nil || !stored.Exists() && r.content.Load().selectExpiryStates() == nil {
		return nil, err
	}
	_, err = object.Update(ctx, stored, func(current document.Snapshot[expiryCopy], _ bool) (*expiryCopy, error) {
		// The settings are read after the copy, so the conditional PUT of a paused node cannot replace a later copy.
		if err := r.Refresh(ctx); err != nil {
			return nil, err
		}
		content := r.content.Load()
		if saved = content.selectExpiryStates(); reflect.DeepEqual(saved, current.Value.Expired) {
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
	var saved map[string]expiryState
	hasSaved := false
	for wait.Sleep(ctx, recordInterval) {
		content := s.content.Load()
		if content == comparedContent || !cluster.IsSettingsOwner() {
			continue
		}
		if hasSaved && reflect.DeepEqual(saved, content.selectExpiryStates()) {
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
