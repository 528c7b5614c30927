package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bucket"
	"ringlog/internal/wait"
)

const (
	recordInterval = 250 * time.Millisecond
	// recordReportInterval is the time between reports of a failure that persists.
	recordReportInterval = 30 * time.Second
)

// Cluster is what a Store needs to know before a file's retention may apply to existing data.
type Cluster interface {
	// IsSettingsOwner reports whether this node calls the other methods. That only saves work: any number of nodes may.
	IsSettingsOwner() bool
	// CheckAllNodesStarted returns nil if Store.Start has returned on every node of the ring, except those that had
	// left or been replaced by the ring of ringVersion.
	CheckAllNodesStarted(ctx context.Context, ringVersion uint64) error
	// HasData reports whether tenant has any line, flushed or not.
	HasData(ctx context.Context, tenant string) (bool, error)
}

// Start records mode, if the cluster has none yet, and the retentions of the file. A node calls it before it serves.
// If a longer retention needs CutoffFeature, which the node does not know to be active yet, Run records it.
func (s *Store) Start(ctx context.Context, mode AuthMode) error {
	file := s.file.Load()
	err := s.update(ctx, func(t *transaction) error {
		t.root.Value.AuthMode = cmp.Or(t.root.Value.AuthMode, mode)
		err := s.lengthenRetentions(ctx, t, file)
		if next := &t.root.Value; err == nil && next.Suspension == suspendedByUpgrade && next.UpgradeRingVersion == 0 && s.config.ReadRingVersion != nil {
			next.UpgradeRingVersion, err = s.config.ReadRingVersion(ctx)
		}
		return err
	})
	if errors.Is(err, errCutoffsInactive) {
		err = s.update(ctx, func(t *transaction) error {
			t.root.Value.AuthMode = cmp.Or(t.root.Value.AuthMode, mode)
			return nil
		})
	} else if err == nil {
		s.recordedFile.Store(file)
	}
	if err != nil {
		return err
	}
	_, err = s.advanceMarker(ctx, s.content.Load().root)
	return err
}

// CheckRetentionsRecorded fails until Start or Run has recorded the retentions of a file, or has deferred that.
func (s *Store) CheckRetentionsRecorded() error {
	if s.recordedFile.Load() == nil && !s.isFileDeferred() {
		return errors.New("a longer retention of the configuration file is not recorded yet")
	}
	return nil
}

// recordFile records the retentions of the file if it was reloaded. Each content is recorded once, so a node with an
// outdated file does not undo ApplyRetentions while it runs.
func (s *Store) recordFile(ctx context.Context) error {
	file := s.file.Load()
	if s.recordedFile.Load() == file || s.isFileDeferred() {
		return nil
	}
	err := s.update(ctx, func(t *transaction) error { return s.lengthenRetentions(ctx, t, file) })
	if errors.Is(err, errCutoffsInactive) {
		s.deferredFile.Store(file)
		s.logger.Warn("a longer retention of the configuration file does not apply yet", "error", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("record the retentions of the configuration file: %w", err)
	}
	s.recordedFile.Store(file)
	return nil
}

func (s *Store) lengthenRetentions(ctx context.Context, t *transaction, file *File) error {
	if recorded := t.getRecordedRetentions(); len(recorded) > 0 {
		configured, proposed := file.getRetentions(), t.pages[retentionPageIndex].ProposedRetentions
		next := recorded.lengthen(configured)
		if nextProposed := next.addProposals(proposed, s.config.NodeID, configured); !maps.Equal(next, recorded) || !maps.Equal(nextProposed, proposed) {
			edited := t.editPage(retentionPageIndex)
			edited.Retentions, edited.ProposedRetentions = next, nextProposed
		}
		return nil
	}
	t.editPage(retentionPageIndex).Retentions = file.getRetentions()
	isUsed, err := s.isBucketUsed(ctx)
	if isUsed {
		t.root.Value.Suspension = cmp.Or(t.root.Value.Suspension, suspendedByUpgrade)
	}
	return err
}

// isBucketUsed reports whether the cluster may have accepted lines: it has a ring or data.
func (s *Store) isBucketUsed(ctx context.Context) (bool, error) {
	errFound := errors.New("an object exists")
	for _, prefix := range []string{"ring/ring", "level0/", "tenants/"} {
		err := s.bucket.List(ctx, prefix, func(bucket.ObjectInfo) error { return errFound })
		if errors.Is(err, errFound) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

// runRecorder keeps the bucket and the disk up to date with the file and the settings, until ctx ends.
func (s *Store) runRecorder(ctx context.Context, cluster Cluster) {
	var compared comparison
	lastReport := time.Now()
	for isActive := true; isActive; isActive = wait.Sleep(ctx, recordInterval) {
		err := errors.Join(s.recordFile(ctx), s.versionFile.advance(s.content.Load().root.Version))
		if err == nil {
			compared = s.compareWithFile(compared)
			err = s.runOwnerJobs(ctx, cluster, compared.unrecorded)
		}
		if err == nil {
			lastReport = time.Now()
		} else if ctx.Err() == nil && time.Since(lastReport) >= recordReportInterval {
			s.reportReloadError("bucket", err)
			lastReport = time.Now()
		}
	}
}

// comparison describes the retentions of file that are shorter than the recorded ones of content.
type comparison struct {
	file    *File
	content *registryContent
	// unrecorded holds those of the tenants that may be new, and that the files of two nodes name.
	unrecorded retentionTable
	// unappliedCount is the number of the others, which need ApplyRetentions.
	unappliedCount int
}

func (s *Store) compareWithFile(previous comparison) comparison {
	file, content := s.file.Load(), s.content.Load()
	if file == previous.file && content == previous.content {
		return previous
	}
	current := comparison{file: file, content: content, unrecorded: retentionTable{}}
	recorded, configured := content.getRecordedRetentions(), file.getRetentions()
	for tenant, retention := range configured {
		if recorded[tenant] != 0 || retention >= recorded.get(tenant) {
			continue
		}
		if proposed, exists := content.pages[retentionPageIndex].ProposedRetentions[tenant]; exists && proposed.OnlyNode == "" {
			current.unrecorded[tenant] = retention
		} else if content.getOverrides(tenant).Retention == 0 {
			current.unappliedCount++
		}
	}
	for tenant, retention := range recorded {
		if configured.get(tenant) < retention && content.getOverrides(tenant).Retention == 0 {
			current.unappliedCount++
		}
	}
	s.unappliedRetentions.Set(float64(current.unappliedCount))
	if current.unappliedCount > previous.unappliedCount {
		s.config.Logger.Warn("this node's configuration has shorter retentions than the bucket records, which stay in effect; "+
			"correct --config, or run 'ringlog admin tenant apply-retention'", "count", current.unappliedCount, "path", s.config.FilePath)
	}
	return current
}

func (s *Store) runOwnerJobs(ctx context.Context, cluster Cluster, unrecorded retentionTable) error {
	isUpgrading := s.content.Load().root.Value.Suspension == suspendedByUpgrade
	needsImport := errors.Is(s.checkLengthening(s.content.Load()), errImportRequired)
	if !isUpgrading && !needsImport && len(unrecorded) == 0 || !cluster.IsSettingsOwner() {
		return nil
	}
	if needsImport {
		return s.importExpiries(ctx)
	}
	if !isUpgrading {
		return s.recordNewTenants(ctx, cluster, unrecorded)
	}
	if err := cluster.CheckAllNodesStarted(ctx, s.content.Load().root.Value.UpgradeRingVersion); err != nil {
		return fmt.Errorf("no line expires until every node has recorded its retentions: %w", err)
	}
	return s.update(ctx, func(t *transaction) error {
		if t.root.Value.Suspension == suspendedByUpgrade {
			t.root.Value.Suspension = ""
		}
		return nil
	})
}

// recordNewTenants records the longest proposed retention of each tenant without data. The other tenants get a record of
// the retention that they have, so that none is examined twice.
func (s *Store) recordNewTenants(ctx context.Context, cluster Cluster, configured retentionTable) error {
	tenants := slices.Collect(maps.Keys(configured))
	hasData, failures := make([]bool, len(tenants)), make([]error, len(tenants))
	searchedVersion := s.GetVersion()
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index, tenant := range tenants {
		group.Go(func() error {
			hasData[index], failures[index] = cluster.HasData(ctx, tenant)
			return failures[index]
		})
	}
	searchErr := group.Wait()
	return errors.Join(searchErr, s.update(ctx, func(t *transaction) error {
		recorded := t.getRecordedRetentions()
		for index, tenant := range tenants {
			if failures[index] != nil || recorded[tenant] != 0 {
				continue
			}
			// The next call searches again if the settings that hide lines may have changed during this search.
			if t.checkUnchangedSince(searchedVersion, tenant, cancellationSetting, "retention", "retention_stream") != nil {
				continue
			}
			edited := t.editPage(retentionPageIndex)
			retention := max(configured[tenant], edited.ProposedRetentions[tenant].Retention)
			if hasData[index] || t.mayHideLines(tenant) {
				retention = max(retention, recorded.get(tenant))
			}
			edited.Retentions[tenant] = retention
			delete(edited.ProposedRetentions, tenant)
		}
		return nil
	}))
}
