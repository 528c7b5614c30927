package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"ringlog/internal/bucket/identity"
	"ringlog/internal/model"
	"ringlog/internal/nodekey"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
	"ringlog/internal/write/ingester"
)

// getDefaultNodeID returns the ID that directory records, or else the host name.
func getDefaultNodeID(directory string) model.NodeID {
	// OpenDisk reports an unreadable directory, and without a host name, validation asks for an ID.
	recorded, _ := ingester.ReadDiskIdentity(directory)
	hostname, _ := os.Hostname()
	return cmp.Or(recorded.NodeID, model.NodeID(hostname))
}

// openDisk identifies a directory that has lost its identity and owner files by the registration that has its disk key.
func (n *node) openDisk(ctx context.Context, s *services) (*ingester.Disk, error) {
	directory := n.config.DataDirectory
	disk, openErr := ingester.OpenDisk(directory)
	if !errors.Is(openErr, ingester.ErrUnknownOwner) {
		return disk, openErr
	}
	diskKey, err := nodekey.ReadDiskFingerprint(directory)
	if err != nil {
		return nil, errors.Join(openErr, err)
	} else if diskKey == "" {
		return n.openUnidentifiableDisk(ctx, s, openErr)
	}
	var clusterID string
	var nodeID model.NodeID
	if err := n.retryStartStep(ctx, "find the owner of the data directory", func(ctx context.Context) (err error) {
		if nodeID, err = ring.FindIngesterByDiskKey(ctx, s.bucket, diskKey, s.identity.ID); err == nil {
			clusterID, err = identity.ReadID(ctx, s.bucket)
		}
		return err
	}); err != nil {
		return nil, err
	}
	if nodeID == "" {
		return nil, openErr
	}
	if n.hasDefaultID {
		s.identity.ID = nodeID
	}
	return ingester.OpenDiskWithOwner(directory, clusterID, nodeID)
}

// openUnidentifiableDisk handles a directory that has lost its disk key too. If the node's ID has run as an ingester of this bucket, the
// directory is most likely its own, and it catches up from its peers. Otherwise the result is openErr.
func (n *node) openUnidentifiableDisk(ctx context.Context, s *services, openErr error) (*ingester.Disk, error) {
	var holder ring.Holder
	if err := n.retryStartStep(ctx, "find the owner of the data directory", func(ctx context.Context) (err error) {
		holder, err = ring.ReadHolder(ctx, s.bucket, s.identity.ID)
		return err
	}); err != nil {
		return nil, err
	}
	if !holder.Node.Roles.Has(ring.RoleIngester) {
		return nil, openErr
	}
	n.config.Logger.Error("no file shows the owner of the data directory; its records stay in quarantine until the node has caught up",
		"directory", n.config.DataDirectory)
	return ingester.OpenDiskWithQuarantine(n.config.DataDirectory)
}

// checkDirectoryOwner fails if the data directory belongs to another node or cluster, whatever the node's roles. If the
// directory records no ID, it reads the registrations, and a node without --node-id takes the ID that they show.
func (n *node) checkDirectoryOwner(ctx context.Context, s *services) (err error) {
	var recorded replica.DiskIdentity
	if s.disk != nil {
		recorded = s.disk.GetIdentity()
	} else {
		// A node without the ingester role needs no readable directory. But a recovery waits for the WAL that it reports, so
		// that must be its own.
		recorded, _ = ingester.ReadDiskIdentity(n.config.DataDirectory)
	}
	if recorded.NodeID == "" && recorded.StartToken != "" {
		if recorded.NodeID, err = ring.FindStartToken(ctx, s.bucket, recorded.StartToken, s.identity.ID); err != nil {
			return err
		}
		if n.hasDefaultID {
			s.identity.ID = cmp.Or(recorded.NodeID, s.identity.ID)
		}
	}
	var clusterID string
	if recorded.ClusterID != "" {
		if clusterID, err = identity.ReadID(ctx, s.bucket); err != nil {
			return err
		}
	}
	if err := recorded.CheckOwner(clusterID, s.identity.ID); err != nil {
		return fmt.Errorf("%w: data directory %s %w", membership.ErrIDConflict, n.config.DataDirectory, err)
	}
	return nil
}
