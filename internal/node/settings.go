package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/model"
	"ringlog/internal/query/labels"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
)

const (
	settingsVersionFileName = "settings-version.json"
	// announcementTimeout exceeds both announcedRefreshTimeout and the time in which an unreachable node becomes unhealthy.
	announcementTimeout     = 10 * time.Second
	announcedRefreshTimeout = 2 * time.Second
)

type settingsRequest struct {
	// RevokedTokenID is a token that the node must refuse even if it cannot read the bucket.
	RevokedTokenID string `cbor:"1,keyasint,omitempty"`
}

type settingsResponse struct {
	IsApplied bool `cbor:"1,keyasint"`
}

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
	err := n.retryStartStep(ctx, "record the retentions", func(ctx context.Context) error { return s.tenants.Start(ctx, n.access.Mode) })
	if err == nil && n.access.Mode == tenant.AuthToken && s.tenants.GetAuthMode() == tenant.AuthHeader {
		s.logger.Warn("this node requires tokens, but the cluster admits nodes with --auth=header; 'ringlog admin auth set token' ends that")
	}
	return err
}

func (s *services) serveSettings(ctx context.Context, request settingsRequest) (settingsResponse, error) {
	isRevocation := request.RevokedTokenID != ""
	if isRevocation {
		s.tenants.RejectToken(request.RevokedTokenID)
	}
	ctx, cancel := context.WithTimeout(ctx, announcedRefreshTimeout)
	defer cancel()
	err := s.tenants.Refresh(ctx)
	return settingsResponse{IsApplied: err == nil || isRevocation}, nil
}

// verifyToken reads the settings first while no announcement of a revocation can reach this node.
func (s *services) verifyToken(ctx context.Context, credential string) (tenant.Token, error) {
	if member, isListed := s.findNode(s.identity.ID); !isListed || member.RPCAddress != s.identity.RPCAddress || s.checkLocalFault() != nil {
		return s.tenants.VerifyTokenAfterRefresh(ctx, credential)
	}
	return s.tenants.VerifyToken(ctx, credential)
}

// sendSettingsRequest calls members, and returns the first error of checkResult.
func (s *services) sendSettingsRequest(ctx context.Context, members []ring.Node, request settingsRequest,
	checkResult func(settingsResponse, error) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, member := range members {
		calls.Go(func() error {
			s.client.Reconnect(member.GetPeer())
			if err := checkResult(callPeer[settingsResponse](ctx, s, member.GetPeer(), transport.MethodRefreshSettings, request)); err != nil {
				return fmt.Errorf("node %s: %w", member.ID, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// AnnounceSettings implements api.Node.
func (s *services) AnnounceSettings(ctx context.Context, revokedTokenID string) error {
	current := s.rings.Current()
	if current == nil {
		return nil
	}
	// The change is committed, so a client that disconnects must not delay it. Removed nodes serve until they stop.
	err := s.sendSettingsRequest(context.WithoutCancel(ctx), current.Nodes, settingsRequest{revokedTokenID}, func(response settingsResponse, err error) error {
		if errors.Is(err, context.DeadlineExceeded) || err == nil && !response.IsApplied {
			return errors.New("it is reachable, but has not applied the change yet")
		}
		return nil
	})
	if err != nil {
		return status.Errorf(status.Unavailable, "the change is stored; repeat the command to confirm it on %w", err)
	}
	return nil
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
	return s.sendSettingsRequest(ctx, expected, settingsRequest{}, func(_ settingsResponse, err error) error { return err })
}

// HasData implements tenant.Cluster.
func (s *services) HasData(ctx context.Context, tenantID string) (bool, error) {
	names, err := s.querier.Labels.GetLabelNames(ctx, labels.Request{Tenant: tenantID, TimeRange: model.AllTime})
	return len(names) > 0, err
}
