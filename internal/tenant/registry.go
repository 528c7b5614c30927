package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

const maxConcurrentRequests = 16

// errSuperseded means that a newer root was committed while the pages of an older one were read.
var errSuperseded = errors.New("the settings changed during the read")

// Registry reads and changes the settings in the bucket: overrides, tokens, retentions and the authentication mode.
//
// A change uploads new pages under new keys, and then replaces the root by conditional PUT. Since pages never change, a
// root determines all settings: readers of one root agree, and an interrupted change has applied wholly or not at all.
//
// Missing settings would mean shorter retentions, and older ones would restore revoked tokens. So a root is refused if
// it is older than the version marker, than the node's disk shows, or than one that this Registry has read. A missing
// root counts as empty settings only if none of these, and no page, shows that one existed.
type Registry struct {
	// CheckConversion, unless it is nil, may refuse a change that would convert settings of an earlier release, whose nodes could
	// not read the result. storedFormat is 0 if no object shows the format.
	CheckConversion func(storedFormat int) error
	// IsFeatureActive may be set to version.Gate.IsActive before the first change. By default, no feature is active.
	IsFeatureActive func(version.Feature) bool

	bucket bucket.Bucket
	root   document.VersionedWithPayload[root, header]
	// content is the newest version that was read or written.
	content atomic.Pointer[registryContent]
	// versionLoads has the versions of content.
	versionLoads versionLoads
	// lastMarker is the last result of readMarker.
	lastMarker atomic.Pointer[document.MarkerSnapshot[header]]
	// updateLock keeps the updates of one process from conflicting with each other.
	updateLock *semaphore.Weighted
	// importLock keeps them from reading the same manifests. It precedes updateLock.
	importLock *semaphore.Weighted
	// getTime and readExpiries may be nil.
	getTime      func() time.Time
	readExpiries ExpiryReader
	// getFile returns the node's configuration file.
	getFile func() *File
	// submitChange commits an expiryRequest. NewCommitter replaces it, so that the requests of all nodes share commits.
	submitChange func(context.Context, *change) error
	// StoredEntries may be set on a Store before its Start.
	StoredEntries StoredEntries
	logger        *slog.Logger
}

// registryContent is an immutable copy of one version of the settings.
type registryContent struct {
	root  document.Snapshot[root]
	pages [pageCount]page
}

// NewRegistry returns the registry in store.
func NewRegistry(store bucket.Bucket) *Registry {
	r := &Registry{
		IsFeatureActive: func(version.Feature) bool { return false },
		bucket:          store,
		root:            newRootDocument(store),
		updateLock:      semaphore.NewWeighted(1),
		importLock:      semaphore.NewWeighted(1),
		getFile:         func() *File { return &File{} },
		logger:          slog.Default(),
	}
	r.submitChange = r.commitAlone
	r.content.Store(&registryContent{})
	return r
}

// GetVersion returns the version of the settings that lookups see.
func (r *Registry) GetVersion() uint64 { return r.content.Load().root.Version }

// Refresh reads the changes in the bucket. When it returns nil, lookups see every change committed before the call.
func (r *Registry) Refresh(ctx context.Context) error {
	content, err := r.readContent(ctx, r.content.Load())
	if err == nil {
		r.advanceContent(content)
	}
	return err
}

// Verify reads every settings object from the bucket, and names one that is missing, corrupt or too old.
func (r *Registry) Verify(ctx context.Context) error {
	_, err := r.readContent(ctx, newVersionBound(r.content.Load().root.Version))
	return err
}

// newVersionBound returns the content of a reader that knows only that a root of version has existed.
func newVersionBound(version uint64) *registryContent {
	return &registryContent{root: document.Snapshot[root]{Version: version}}
}

// advanceContent replaces r.content by content, unless a concurrent call has stored a newer version.
func (r *Registry) advanceContent(content *registryContent) {
	r.versionLoads.recordVersion(content.root.Version)
	for {
		previous := r.content.Load()
		if previous.root.Version > content.root.Version || r.content.CompareAndSwap(previous, content) {
			return
		}
	}
}

// readContent returns the current content, which is previous itself if the root did not change.
func (r *Registry) readContent(ctx context.Context, previous *registryContent) (content *registryContent, err error) {
	for err = errSuperseded; errors.Is(err, errSuperseded); {
		var current document.Snapshot[root]
		if current, err = r.readRoot(ctx, previous.root); err == nil {
			content, err = r.readPages(ctx, current, previous)
		}
	}
	if errors.Is(err, document.ErrDamaged) {
		err = fmt.Errorf("%w; restore the object, or see 'ringlog admin repair-settings --help'", err)
	}
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read the settings: %w", err)
	}
	return content, nil
}

// readRoot reads the evidence of earlier roots before the root, so that a concurrent commit cannot look like damage.
func (r *Registry) readRoot(ctx context.Context, known document.Snapshot[root]) (document.Snapshot[root], error) {
	if !known.Exists() {
		version, _, err := r.readVersionBound(ctx)
		if err != nil {
			return known, err
		}
		known.Version = max(known.Version, version)
	}
	return r.root.Read(ctx, known)
}

// readVersionBound returns the highest version of the root that other objects show, and the keys of all pages.
func (r *Registry) readVersionBound(ctx context.Context) (version uint64, pageKeys []string, err error) {
	marker, err := r.readMarker(ctx)
	if err != nil {
		return 0, nil, err
	}
	version = marker.Version
	pageKeys, err = r.listPageKeys(ctx)
	for _, key := range pageKeys {
		if _, pageVersion, _ := parsePageKey(key); pageVersion == 0 {
			version = max(version, 1)
		} else {
			// The page may be uncommitted, but its writer has read the preceding root.
			version = max(version, pageVersion-1)
		}
	}
	return version, pageKeys, err
}

func (r *Registry) listPageKeys(ctx context.Context) (keys []string, err error) {
	err = r.bucket.List(ctx, pagePrefix, func(object bucket.ObjectInfo) error {
		if _, _, isValid := parsePageKey(object.Key); isValid {
			keys = append(keys, object.Key)
		}
		return nil
	})
	return keys, err
}

// readPages returns the content of current. It reads only the pages that previous lacks.
func (r *Registry) readPages(ctx context.Context, current document.Snapshot[root], previous *registryContent) (*registryContent, error) {
	// An unchanged root needs the marker too, since it may have been set back after a change that previous lacks.
	marker, err := r.readMarker(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(r.root.CheckRepetition(previous.root, current), r.checkRoot(ctx, marker, current)); err != nil {
		return nil, err
	}
	if current.ETag == previous.root.ETag {
		return previous, nil
	}
	content := &registryContent{root: current}
	group, groupCtx := errgroup.WithContext(ctx)
	for index, reference := range current.Value.Pages {
		if reference == previous.root.Value.Pages[index] {
			content.pages[index] = previous.pages[index]
		} else if reference.Key != "" {
			content.pages[index] = previous.pages[index]
			group.Go(func() error { return r.readPage(groupCtx, reference, &content.pages[index]) })
		}
	}
	err = group.Wait()
	if errors.Is(err, document.ErrDamaged) {
		// A page is deleted as soon as a newer root has replaced it.
		latest, readErr := r.root.Read(ctx, current)
		if readErr != nil {
			return nil, readErr
		}
		if latest.ETag != current.ETag {
			return nil, errSuperseded
		}
	}
	return content, err
}

// readPage replaces target, which is as in decodePage.
func (r *Registry) readPage(ctx context.Context, reference pageReference, target *page) error {
	data, _, err := r.bucket.Get(ctx, reference.Key, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return document.NewDamageError(reference.Key, "is missing, but %s refers to it", rootKey)
	}
	if err != nil {
		return err
	}
	if err := decodePage(reference.Key, data, target); err != nil {
		return fmt.Errorf("decode object %s: %w", reference.Key, err)
	}
	if target.Version < reference.Version {
		return document.NewDamageError(reference.Key, "has version %d, but %s requires %d", target.Version, rootKey, reference.Version)
	}
	return nil
}
