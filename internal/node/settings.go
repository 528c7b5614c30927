package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/oidcauth"
	"ringlog/internal/query/labels"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
)

const settingsVersionFileName = "settings-version.json"

// loadSettings reads the settings, and refuses a start with an --auth weaker than the cluster's. It changes no setting.
func (n *node) loadSettings(ctx context.Context, s *services) error {
	if n.config.Roles.Has(ring.RoleIngester) {
		if err := s.tenants.UseVersionFile(filepath.Join(n.config.DataDirectory, settingsVersionFileName), s.cluster.ID); err != nil {
			return err
		}
	}
	if err := n.retryStartStep(ctx, "read the tenant settings", s.tenants.Load); err != nil {
		return err
	}
	if n.config.AuthMode == string(tenant.AuthHeader) && s.tenants.GetAuthMode() == tenant.AuthToken {
		return errors.New("--auth is header, but the cluster of this bucket has the mode token; " +
			"remove the flag, or change the cluster's mode with 'ringlog admin auth set header'")
	}
	return nil
}

// recordSettings must follow the registration, so that a start that is refused changes no setting.
func (n *node) recordSettings(ctx context.Context, s *services) error {
	s.tenants.IsFeatureActive = s.versions.IsActive
	s.tenants.StoredEntries = tenant.StoredEntries{
		Publish: func(ctx context.Context) error {
			if n.runningServices.Load() != s {
				return tenant.ErrNotStarted
			}
			return s.PublishCluster(ctx)
		},
		MayHaveRemovals: func(ctx context.Context, tenantID string) bool {
			if n.runningServices.Load() != s {
				return false
			}
			manifest, err := s.catalog.ReadManifest(ctx, tenantID)
			if err != nil {
				return false
			}
			return !manifest.GetRemovalRecord().PurgedRange.IsEmpty()
		},
		RecordRemovals: func(ctx context.Context, tenantID string, readPurgeTime func(context.Context) (int64, error)) error {
			if n.runningServices.Load() != s {
				return tenant.ErrNotStarted
			}
			return s.catalog.RecordRemovals(ctx, tenantID, readPurgeTime)
		},
	}
	err := n.retryStartStep(ctx, "record the retentions", func(ctx context.Context) error { return s.tenants.Start(ctx, n.access.Mode) })
	if err == nil && n.access.Mode == tenant.AuthToken && s.tenants.GetAuthMode() == tenant.AuthHeader {
		s.logger.Warn("this node requires tokens, but the cluster admits nodes with --auth=header; 'ringlog admin auth set token' ends that")
	}
	return err
}

// IsSettingsOwner implements tenant.Cluster.
func (s *services) IsSettingsOwner() bool {
	current := s.rings.Current()
	if current == nil {
		return false
	}
	for _, member := range current.Nodes {
		if member.IsServing() && (member.ID == s.identity.ID || s.IsReachable(member.ID)) {
			return member.ID == s.identity.ID
		}
	}
	return false
}

// CheckAllNodesStarted implements tenant.Cluster.
func (s *services) CheckAllNodesStarted(ctx context.Context, ringVersion uint64) error {
	current := s.rings.Current()
	if current == nil {
		return ring.ErrNoRing
	}
	return s.checkNodesStarted(ctx, current.Nodes, ringVersion)
}

func (s *services) readRingVersion(ctx context.Context) (uint64, error) {
	stored, err := ring.Read(ctx, s.bucket, ring.Stored{})
	if err != nil || stored.Ring == nil {
		return 0, err
	}
	return stored.Ring.Version, nil
}

// checkNodesStarted ignores the members that may never start. One that was replaced after ringVersion may just be late.
func (s *services) checkNodesStarted(ctx context.Context, members []ring.Node, ringVersion uint64) error {
	expected := slices.DeleteFunc(slices.Clone(members), func(member ring.Node) bool {
		return !member.IsServing() && (member.State != ring.StateDown || member.StateVersion <= ringVersion)
	})
	// A node handles this method only after it has recorded its file.
	_, failures := broadcast.CallNodes(ctx, s.client, expected, transport.MethodSettingsVote)
	for id, err := range failures {
		return fmt.Errorf("node %s: %w", id, err)
	}
	return nil
}

// HasData implements tenant.Cluster.
func (s *services) HasData(ctx context.Context, tenantID string) (bool, error) {
	names, err := s.querier.Labels.GetLabelNames(ctx, labels.Request{Tenant: tenantID, TimeRange: model.AllTime})
	return len(names) > 0, err
}

// verifyToken implements api.Access.VerifyToken.
func (s *services) verifyToken(ctx context.Context, credential string) (tenant.Token, error) {
	if oidcauth.IsJWT(credential) {
		return s.oidc.VerifyToken(ctx, credential)
	}
	return s.tenants.VerifyToken(ctx, credential)
}
