package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"ringlog/internal/api"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
	"ringlog/internal/write/ingester"
)

// An ID belongs to one running process, and a data directory to one ID. Three empty processes that took the IDs of a
// running partition would catch up from each other and hide its records, and so would nodes on each other's
// directories. A start therefore checks both before it changes anything. A holder that was paused or cut off loses its
// ID all the same, and stops when it finds out.

// errIDConflict ends a start, since only an operator can resolve it.
var errIDConflict = errors.New("identity conflict")

const (
	holderProbeInterval = 100 * time.Millisecond
	// A node reads its registration at the shorter interval while it has a silent peer or the ring shows a later start.
	minRegistrationCheckInterval = 2 * time.Second
	maxRegistrationCheckInterval = time.Minute
)

// getDefaultNodeID returns the ID that directory records, or else the host name.
func getDefaultNodeID(directory string) model.NodeID {
	// OpenDisk reports an unreadable directory, and without a host name, validation asks for an ID.
	recorded, _ := ingester.ReadDiskIdentity(directory)
	hostname, _ := os.Hostname()
	return cmp.Or(recorded.NodeID, model.NodeID(hostname))
}

// checkDirectoryOwner fails if the data directory belongs to another node. If the directory records no ID, it reads
// the registrations, and a node without --node-id takes the ID that they show.
func (n *node) checkDirectoryOwner(ctx context.Context, s *services) (err error) {
	if s.disk == nil {
		return nil
	}
	recorded := s.disk.GetIdentity()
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
		return fmt.Errorf("%w: data directory %s %w", errIDConflict, n.config.DataDirectory, err)
	}
	return nil
}

// checkIDConflicts checks the directory and the registered holder of the ID, and changes nothing.
func (n *node) checkIDConflicts(ctx context.Context, s *services) error {
	if err := n.checkDirectoryOwner(ctx, s); err != nil {
		return err
	}
	holder, err := ring.ReadHolder(ctx, s.bucket, s.identity.ID)
	if err != nil || holder.StartToken == "" || holder.Stop != nil {
		return err
	}
	return n.waitForHolderExit(ctx, s, holder)
}

// waitForHolderExit implements ring.Start.CheckHolder. It fails if holder is running, and waits if it is stopping.
func (n *node) waitForHolderExit(ctx context.Context, s *services, holder ring.Holder) error {
	if holder.StartToken == n.exitedHolderToken {
		return nil
	}
	probe, closeClients, err := s.newHolderProbe(ctx, holder)
	if err != nil {
		return err
	}
	defer closeClients()
	isReported := false
	for deadline := time.Now().Add(ring.HolderTimeout); time.Now().Before(deadline); {
		response, err := probe()
		if errors.Is(err, transport.ErrPeerAbsent) {
			break
		}
		if err == nil && !response.IsStopping {
			return fmt.Errorf("%w: node ID %q belongs to the running process at %s (HTTP %s), so this process at %s cannot have it; "+
				"stop that process, or use another --node-id and --data-dir",
				errIDConflict, holder.Node.ID, holder.Node.RPCAddress, holder.Node.HTTPAddress, s.identity.RPCAddress)
		}
		if err == nil {
			deadline = time.Now().Add(ring.HolderTimeout)
		}
		if !isReported {
			isReported = true
			s.logger.Info("waiting for the previous holder of the node ID to exit or stay silent", "node", holder.Node.ID,
				"holder", holder.Node.RPCAddress, "rpc", s.identity.RPCAddress, "timeout", ring.HolderTimeout, "probe_error", err)
			n.setHandler(api.NewUnavailableHandler("the node is waiting for the previous holder of its ID"))
		}
		if !wait.Sleep(ctx, holderProbeInterval) {
			return ctx.Err()
		}
	}
	n.exitedHolderToken = holder.StartToken
	return nil
}

// newHolderProbe returns a probe that tries with and without TLS, since the holder's flags may differ from this node's.
func (s *services) newHolderProbe(ctx context.Context, holder ring.Holder) (probe func() (probeResponse, error), closeClients func(), err error) {
	cluster, err := identity.Read(ctx, s.bucket)
	if err != nil {
		return nil, nil, err
	}
	tlsConfig, err := cluster.Authority.IssueTLSConfig(string(s.identity.ID))
	if err != nil {
		return nil, nil, err
	}
	plainClient := transport.NewClient(transport.ClientConfig{ClusterID: cluster.GetRPCName()})
	tlsClient := transport.NewClient(transport.ClientConfig{ClusterID: cluster.GetRPCName(), TLS: tlsConfig})
	probe = func() (probeResponse, error) {
		response, err := probeProcess(ctx, tlsClient, holder.Node.GetPeer(), holder.StartToken)
		if err == nil || errors.Is(err, transport.ErrPeerAbsent) {
			return response, err
		}
		return probeProcess(ctx, plainClient, holder.Node.GetPeer(), holder.StartToken)
	}
	return probe, func() {
		plainClient.Close()
		tlsClient.Close()
	}, nil
}

// watchRegistration calls stop once a later start has taken the node's ID over.
func (s *services) watchRegistration(ctx context.Context, stop context.CancelCauseFunc) error {
	checkTime := time.Now()
	for wait.Sleep(ctx, minRegistrationCheckInterval) {
		if !s.mayBeSuperseded() && time.Since(checkTime) < maxRegistrationCheckInterval {
			continue
		}
		checkTime = time.Now()
		holder, err := ring.ReadHolder(ctx, s.bucket, s.identity.ID)
		conflicting := holder.FindGenerationConflict(s.identity, s.startToken, s.rings.Current(), s.getReplicaStatuses())
		if err != nil || conflicting == nil {
			continue
		}
		cause := status.Errorf(status.Unavailable, "%w: the process at %s has taken node ID %q over from this process at %s",
			errIDConflict, conflicting.RPCAddress, s.identity.ID, s.identity.RPCAddress)
		s.readiness.supersession.Store(&cause)
		s.logger.Error("stopping", "error", cause)
		stop(cause)
		break
	}
	return nil
}

// mayBeSuperseded is true soon after a takeover, since the ring and the peers turn to the new process.
func (s *services) mayBeSuperseded() bool {
	current := s.rings.Current()
	if current == nil {
		return true
	}
	entry, _ := current.GetNode(s.identity.ID)
	return entry.Generation != s.identity.Generation || controller.HasSilentPeer(s.getReplicaStatuses())
}
