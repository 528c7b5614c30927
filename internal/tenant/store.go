package tenant

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	filePollInterval = time.Second
	// The bucket is polled after a random delay of minBucketPollInterval to twice that.
	minBucketPollInterval = 2 * time.Second
	// PropagationTime is how long a change that no node has announced takes to reach those that can read the bucket.
	PropagationTime = 5 * time.Second
	// minRefreshGap bounds the rate of bucket requests that unknown tokens can cause.
	minRefreshGap  = 250 * time.Millisecond
	refreshTimeout = 30 * time.Second
	// unknownTokenTimeout is how long VerifyToken waits for a refresh.
	unknownTokenTimeout = 2 * time.Second
)

// Config configures a Store.
type Config struct {
	NodeID model.NodeID
	// ReadRingVersion returns the version of the ring in the bucket, or 0 without one. It may be nil.
	ReadRingVersion func(context.Context) (uint64, error)
	// FilePath is the configuration file, or "" for none.
	FilePath   string
	Bucket     bucket.Bucket
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// ReadExpiries and GetTime may be nil.
	ReadExpiries ExpiryReader
	GetTime      func() time.Time
	// AddUnreservedBytes, if not nil, is that of memory.Manager.
	AddUnreservedBytes func(size int64)
}

// Store is a node's copy of the configuration file and of the Registry. Lookups perform no I/O, and return the last
// values read while the file is invalid or the bucket is unreachable.
type Store struct {
	*Registry
	config              Config
	reloadErrors        *prometheus.CounterVec
	unappliedRetentions prometheus.Gauge

	file atomic.Pointer[File]
	// recordedFile is the last file whose retentions this node has recorded in the bucket.
	recordedFile atomic.Pointer[File]
	// deferredFile is the last file that it could not record before CutoffFeature.
	deferredFile atomic.Pointer[File]
	versionFile  versionFile
	// baselines caches the result of ListBaselines.
	baselines atomic.Pointer[baselineList]
	// initialFileHash is the hash of what NewStore read from the file.
	initialFileHash xxh3.Uint128

	// nextRefresh is the refresh that has not started yet.
	nextRefresh     atomic.Pointer[refresh]
	refreshRequests wait.Signal
	// lastPollTime is the end of the last poll of the bucket that succeeded.
	lastPollTime atomic.Pointer[time.Time]
}

// refresh is one read of the registry. err is set before done is closed.
type refresh struct {
	done chan struct{}
	err  error
}

// NewStore reads and validates the configuration file. Call Start before the first lookup, then Run.
func NewStore(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Store{Registry: NewRegistry(config.Bucket), config: config, refreshRequests: wait.NewSignal()}
	s.getFile, s.logger = s.file.Load, config.Logger
	s.readExpiries, s.getTime = config.ReadExpiries, config.GetTime
	s.reloadErrors = promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "ringlog_settings_reload_errors_total",
		Help: "Failed reloads of tenant settings, by source (file, bucket). The previous settings stay in effect.",
	}, []string{"source"})
	s.unappliedRetentions = promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "ringlog_settings_unapplied_retentions",
		Help: "Retentions that are shorter in this node's configuration than in the bucket, whose values apply.",
	})
	s.nextRefresh.Store(&refresh{done: make(chan struct{})})
	var content []byte
	if config.FilePath != "" {
		var err error
		if content, err = os.ReadFile(config.FilePath); err != nil {
			return nil, fmt.Errorf("read configuration file: %w", err)
		}
	}
	s.initialFileHash = xxh3.Hash128(content)
	if err := s.applyFile(content); err != nil {
		return nil, err
	}
	return s, nil
}

// parseFile is ParseFile, with room for the YAML tree.
func (s *Store) parseFile(content []byte) (File, error) {
	const treeBytesPerFileByte = 25
	if shrink, size := s.config.AddUnreservedBytes, treeBytesPerFileByte*int64(len(content)); shrink != nil {
		shrink(size)
		defer shrink(-size)
	}
	return ParseFile(content)
}

func (s *Store) applyFile(content []byte) error {
	file, err := s.parseFile(content)
	if err == nil {
		err = file.checkOverrideOnlyKeys()
	}
	if err != nil {
		return fmt.Errorf("configuration file %s: %w", s.config.FilePath, err)
	}
	if len(file.IgnoredKeys) > 0 {
		s.config.Logger.Warn("keys of the configuration file have no effect", "path", s.config.FilePath, "occurrences", file.IgnoredKeys)
	}
	s.file.Store(&file)
	return nil
}

// Run reloads the configuration file and the registry until ctx is canceled.
func (s *Store) Run(ctx context.Context, cluster Cluster) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.runRecorder(ctx, cluster) })
	group.Go(func() { s.runExpiryCopier(ctx, cluster) })
	if s.config.FilePath != "" {
		group.Go(func() { s.pollFile(ctx) })
	}
	// Announcements did not reach the node during its start.
	s.refreshRequests.Notify()
	s.pollBucket(ctx)
	return nil
}

// pollFile applies a changed file once two consecutive polls have read the same content: a partly written file may be
// valid YAML that lacks a tenant's limits.
func (s *Store) pollFile(ctx context.Context) {
	handled, previous := s.initialFileHash, s.initialFileHash
	// The buffer is reused, since the garbage of a large file would keep an idle node from releasing its memory.
	var content bytes.Buffer
	wasReadable := true
	for wait.Sleep(ctx, filePollInterval) {
		if err := readFileInto(&content, s.config.FilePath); err != nil {
			if wasReadable {
				s.reportReloadError("file", err)
			}
			wasReadable = false
			continue
		}
		hash := xxh3.Hash128(content.Bytes())
		if hash == previous && hash != handled {
			if content.Len() == 0 {
				s.reportReloadError("file", fmt.Errorf("configuration file %s is empty; write {} to select the defaults", s.config.FilePath))
			} else if err := s.applyFile(content.Bytes()); err != nil {
				s.reportReloadError("file", err)
			} else {
				s.config.Logger.Info("configuration file reloaded", "path", s.config.FilePath)
			}
			handled = hash
		}
		previous, wasReadable = hash, true
	}
}

// readFileInto replaces the content of buffer with that of the file at path.
func readFileInto(buffer *bytes.Buffer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer.Reset()
	_, err = buffer.ReadFrom(file)
	return err
}

// Load is Refresh for a node. If the settings are damaged, it records the newest version that the node knows in the
// marker, which may be lost or old too. That shows the damage to starting nodes and to RepairSettings.
func (s *Store) Load(ctx context.Context) error {
	err := s.Refresh(ctx)
	if known := s.content.Load().root; errors.Is(err, document.ErrDamaged) && (known.Exists() || s.versionFile.hadChecksum) {
		_, _ = s.advanceMarker(ctx, known) // The caller retries.
	}
	return err
}

func (s *Store) pollBucket(ctx context.Context) {
	for wait.SleepInterruptibly(ctx, minBucketPollInterval+rand.N(minBucketPollInterval), s.refreshRequests) {
		current := s.nextRefresh.Swap(&refresh{done: make(chan struct{})})
		refreshCtx, cancel := context.WithTimeout(ctx, refreshTimeout)
		current.err = s.Load(refreshCtx)
		if current.err == nil {
			s.lastPollTime.Store(new(time.Now()))
		}
		close(current.done)
		cancel()
		if current.err != nil && ctx.Err() == nil {
			s.reportReloadError("bucket", current.err)
		}
		wait.Sleep(ctx, minRefreshGap)
	}
}

// CanReadBucket reports whether one of the last polls of the settings has succeeded.
func (s *Store) CanReadBucket() bool {
	pollTime := s.lastPollTime.Load()
	return pollTime != nil && time.Since(*pollTime) < 2*PropagationTime
}

func (s *Store) reportReloadError(source string, err error) {
	s.reloadErrors.WithLabelValues(source).Inc()
	s.config.Logger.Warn("tenant settings not reloaded; the previous settings stay in effect", "source", source, "error", err)
}

// GetLimits returns the limits of tenant. In order of precedence, a value comes from the tenant's overrides in the
// bucket, its section of the file, the file's limits section, and DefaultLimits. The retention comes only from the bucket.
func (s *Store) GetLimits(tenant string) Limits {
	return s.GetEffectiveValues(tenant).convertToLimits()
}

// GetEffectiveValues is GetLimits with the types of the configuration file.
func (s *Store) GetEffectiveValues(tenant string) Overrides {
	file, content := s.file.Load(), s.content.Load()
	values := defaultOverrides.Merge(file.Limits).Merge(file.Tenants[ID(tenant)]).Merge(content.getOverrides(tenant))
	values.Retention = content.getRetention(tenant)
	// Only a file can have these limits before the feature is active, and they would apply on some nodes only.
	if values.hasIngestionLimits() && !content.getOverrides(tenant).hasIngestionLimits() && !s.IsFeatureActive(ingestionLimitsFeature) {
		values.OTLPConfig, values.MaxBytesPerDay = "", 0
	}
	return values
}

// GetOverrides returns the overrides of tenant in the bucket.
func (s *Store) GetOverrides(tenant string) Overrides { return s.content.Load().getOverrides(tenant) }

// GetDefaultLimits returns the limits of a tenant that has no settings of its own.
func (s *Store) GetDefaultLimits() Limits { return s.GetLimits("") }

// baselineList holds the baselines of settings that are at least as new as file and content.
type baselineList struct {
	file     *File
	content  *registryContent
	byTenant map[string]int64
}

// ListBaselines returns the baselines of the tenants of ListLimits. The result is shared until a setting changes, and
// must not be modified.
func (s *Store) ListBaselines() map[string]int64 {
	file, content := s.file.Load(), s.content.Load()
	if cached := s.baselines.Load(); cached != nil && cached.file == file && cached.content == content {
		return cached.byTenant
	}
	byTenant := map[string]int64{}
	for id, limits := range s.ListLimits() {
		byTenant[id] = limits.BaselineBytesPerSecond
	}
	s.baselines.Store(&baselineList{file, content, byTenant})
	return byTenant
}

// ListLimits returns the limits of every tenant that is named in the file or in the bucket.
func (s *Store) ListLimits() map[string]Limits {
	limits := map[string]Limits{}
	for id := range s.file.Load().Tenants {
		limits[string(id)] = s.GetLimits(string(id))
	}
	for _, current := range s.content.Load().pages {
		for tenant := range current.Overrides {
			limits[tenant] = s.GetLimits(tenant)
		}
		for tenant := range current.Retentions {
			limits[tenant] = s.GetLimits(tenant)
		}
	}
	delete(limits, defaultTenantKey)
	return limits
}

// VerifyToken returns the token that credential belongs to; the caller checks its tenant and scopes. The error is
// status.Unauthenticated for an invalid or revoked token. An unknown token ID waits for the next refresh, so that a
// new token works at once on every node; if that refresh fails, the error is status.Unavailable.
func (s *Store) VerifyToken(ctx context.Context, credential string) (Token, error) {
	id, isWellFormed := parseTokenID(credential)
	if !isWellFormed {
		return Token{}, errInvalidToken
	}
	stored, exists := s.content.Load().findToken(id)
	if !exists {
		if !s.waitForRefresh(ctx) {
			return Token{}, status.Errorf(status.Unavailable, "token %s is unknown to this node, which cannot read %s or its pages from the bucket", id, rootKey)
		}
		stored, _ = s.content.Load().findToken(id)
	}
	return stored.verify(credential, s.getCurrentTime)
}

// waitForRefresh reports whether a refresh that starts after the call succeeds within unknownTokenTimeout.
func (s *Store) waitForRefresh(ctx context.Context) bool {
	next := s.nextRefresh.Load()
	s.refreshRequests.Notify()
	wait.SleepInterruptibly(ctx, unknownTokenTimeout, next.done)
	select {
	case <-next.done:
		return next.err == nil
	default:
		return false
	}
}
