package tenant

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bucket/document"
	"ringlog/internal/status"
)

// transaction is one attempt to change the settings. Its content starts as a shallow copy of the current one.
type transaction struct {
	registryContent
	registry *Registry
	isEdited [pageCount]bool
	// keepsReplacedPages leaves deleteReplacedPages to the caller, so that it need not delay the next commit.
	keepsReplacedPages bool
}

// editPage returns the page index for modification.
func (t *transaction) editPage(index int) *page {
	edited := &t.pages[index]
	if !t.isEdited[index] {
		t.isEdited[index] = true
		*edited = page{
			Overrides: copyMap(edited.Overrides), Tokens: copyMap(edited.Tokens), Lifecycles: copyMap(edited.Lifecycles),
			Retentions: copyMap(edited.Retentions), ProposedRetentions: copyMap(edited.ProposedRetentions), Expired: copyMap(edited.Expired),
			Changes: changeHistory{copyMap(edited.Changes.Versions), edited.Changes.MaxEvictedVersion},
		}
	}
	return edited
}

// rewritePages makes the commit upload every page that is not empty.
func (t *transaction) rewritePages() {
	clear(t.root.Value.Pages[:])
	for index, current := range t.pages {
		if len(current.Overrides)+len(current.Tokens)+len(current.Lifecycles)+len(current.Expired)+len(current.Retentions) > 0 || !current.Changes.IsZero() {
			t.editPage(index)
		}
	}
}

// copyMap is maps.Clone, but never returns nil.
func copyMap[Value any](source map[string]Value) map[string]Value {
	if source == nil {
		return map[string]Value{}
	}
	return maps.Clone(source)
}

// update applies modify to the current settings and commits the result. modify may be called several times, and must
// be idempotent. After an error, the change may have applied.
func (r *Registry) update(ctx context.Context, modify func(*transaction) error) error {
	for {
		if err := r.commitChange(ctx, modify); !errors.Is(err, errImportRequired) {
			return err
		}
		if err := r.importExpiries(ctx); err != nil {
			return err
		}
	}
}

// commitChange is update that may return errImportRequired.
func (r *Registry) commitChange(ctx context.Context, modify func(*transaction) error) error {
	if err := r.updateLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.updateLock.Release(1)
	var uploadedKeys []string
	var last *transaction
	// refreshed is the content that the next attempt need not compare with the marker again, or nil.
	var refreshed *registryContent
	runAttempt := func(current document.Snapshot[root], _ bool) (_ *root, err error) {
		content := refreshed
		if refreshed = nil; content == nil {
			if content, err = r.readPages(ctx, current, r.content.Load()); err != nil {
				return nil, err
			}
		}
		r.advanceContent(content)
		last = &transaction{registryContent: *content, registry: r}
		if err := modify(last); err != nil {
			return nil, err
		}
		last.recordEarlierRetentions(content)
		if last.freezeCutoffs(content, r.getCurrentTime()) {
			if err := r.checkLengthening(content); err != nil {
				return nil, err
			}
		}
		if current.Exists() && current.Value.Format < formatVersion {
			last.rewritePages()
		}
		if last.isEdited == [pageCount]bool{} && last.root.Value == current.Value {
			last = nil
			return nil, nil
		}
		keys, err := r.uploadPages(ctx, last)
		uploadedKeys = append(uploadedKeys, keys...)
		return &last.root.Value, err
	}
	for {
		if err := r.Refresh(ctx); err != nil {
			return err
		}
		refreshed = r.content.Load()
		if err := r.checkConversion(refreshed.root.Value.Format); err != nil {
			return err
		}
		committed, err := r.root.Update(ctx, refreshed.root, runAttempt)
		switch {
		case errors.Is(err, errSuperseded):
			continue
		case err == nil && last != nil:
			finish := r.finishCommit
			if last.keepsReplacedPages {
				finish = r.adoptCommit
			}
			err = finish(ctx, &registryContent{root: committed, pages: last.pages})
		default:
			r.deleteUnreferencedPages(ctx, uploadedKeys)
		}
		return err
	}
}

func (r *Registry) checkConversion(storedFormat int) error {
	if r.CheckConversion == nil || storedFormat >= formatVersion {
		return nil
	}
	return r.CheckConversion(storedFormat)
}

// uploadPages stores the edited pages of t, and makes t.root.Value the next root, which refers to them.
func (r *Registry) uploadPages(ctx context.Context, t *transaction) (keys []string, err error) {
	next := &t.root.Value
	next.header = header{Format: formatVersion, Version: t.root.Version + 1}
	if next.Backups[0] != (backupRecord{}) {
		next.Format = queryErasureFormat
	}
	if next.CutoffStage != stageUnused {
		next.Format = cutoffFormat
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, isEdited := range t.isEdited {
		if !isEdited {
			continue
		}
		key := newPageKey(index, next.Version)
		keys = append(keys, key)
		next.Pages[index] = pageReference{Key: key, Version: next.Version}
		t.pages[index].header = header{Format: formatVersion, Version: next.Version}
		for _, token := range t.pages[index].Tokens {
			if token.needsTeamFormat() {
				t.pages[index].Format = teamTokenFormat
			}
		}
		if t.pages[index].needsErasureFormat() {
			t.pages[index].Format = queryErasureFormat
		}
		for _, overrides := range t.pages[index].Overrides {
			if overrides.hasIngestionLimits() {
				t.pages[index].Format = ingestionLimitsFormat
			}
			if overrides.IngestionRules != "" && next.RedactionSecret == "" {
				next.RedactionSecret = rand.Text()
			}
		}
		t.pages[index].Changes.evictOldestChanges()
		group.Go(func() error {
			data, err := encodePage(&t.pages[index], &r.content.Load().pages[index])
			if err != nil {
				return err
			}
			return r.bucket.Put(ctx, key, data)
		})
	}
	if next.RedactionSecret != "" {
		next.Format = ingestionLimitsFormat
	}
	if err := group.Wait(); err != nil {
		return keys, status.Errorf(status.Unavailable, "write the settings: %w", err)
	}
	return keys, nil
}

// finishCommit fails only if the change has applied to a root that was set back. The next commit repeats its other steps.
func (r *Registry) finishCommit(ctx context.Context, committed *registryContent) error {
	err := r.adoptCommit(ctx, committed)
	if err == nil {
		r.deleteReplacedPages(ctx)
	}
	return err
}

// adoptCommit is finishCommit without deleteReplacedPages.
func (r *Registry) adoptCommit(ctx context.Context, committed *registryContent) error {
	marker, _ := r.markCommit(ctx, committed.root)
	if err := r.checkRoot(ctx, marker, committed.root); errors.Is(err, document.ErrDamaged) {
		return err
	}
	r.advanceContent(committed)
	return nil
}

func (r *Registry) deleteReplacedPages(ctx context.Context) {
	keys, _ := r.listPageKeys(ctx)
	r.deleteUnreferencedPages(ctx, keys)
}

// deleteUnreferencedPages collects the garbage among keys. Only the root of a page's own version can introduce it, so a
// page that is absent from a root of at least that version is absent from all later ones. No clock is involved.
func (r *Registry) deleteUnreferencedPages(ctx context.Context, keys []string) {
	current := r.content.Load().root
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for _, key := range keys {
		if index, version, _ := parsePageKey(key); version <= current.Version && key != current.Value.Pages[index].Key {
			group.Go(func() error { return r.bucket.Delete(ctx, key) })
		}
	}
	_ = group.Wait() // The next commit deletes what remains.
}
