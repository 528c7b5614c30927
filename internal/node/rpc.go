package node

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/nodekey"
	"ringlog/internal/ring"
	"ringlog/internal/ring/keyring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// openRPC creates the keys of this process, and its RPC server and client. It precedes the registration, which publishes
// the keys, and follows the checks of the data directory, in which it may create a file.
func (n *node) openRPC(s *services) error {
	diskKey, err := nodekey.LoadDiskKey(n.config.DataDirectory)
	if errors.Is(err, envelope.ErrUnsupportedVersion) {
		return err
	}
	if err != nil {
		// A node without the ingester role needs no writable directory, and an ingester must start on a full disk.
		s.logger.Warn("cannot use the disk key, so peers accept this node only once they have read its registration", "error", err)
		diskKey = nodekey.GenerateKey()
	}
	credentials, err := nodekey.IssueCredentials(s.identity.ID, diskKey)
	if err != nil {
		return err
	}
	s.identity.ProcessKey, s.identity.DiskKey = credentials.ProcessKey, credentials.DiskKey
	s.keyring = keyring.New(s.bucket)
	s.versions = version.NewGate(s.identity.Versions)
	tlsConfig := &transport.TLSConfig{Certificate: credentials.Certificate, AuthorizePeer: s.keyring.AuthorizePeer}
	if s.server, err = transport.Listen(transport.ServerConfig{
		ClusterID: s.cluster.GetRPCName(), NodeID: s.identity.ID, ListenAddress: n.config.RPCAddress,
		AdvertiseAddress: s.identity.RPCAddress, Versions: s.versions, TLS: tlsConfig, Memory: s.memory, Logger: s.logger,
	}); err != nil {
		return fmt.Errorf("--rpc-addr: %w", err)
	}
	s.client = transport.NewClient(transport.ClientConfig{
		ClusterID: s.cluster.GetRPCName(), Local: s.server, Versions: s.versions, TLS: tlsConfig,
		Memory: s.memory, Logger: s.logger, Registerer: n.registry, IsInOtherZone: s.isInOtherZone,
	})
	return nil
}

func (s *services) isInOtherZone(id model.NodeID) bool {
	member, isListed := s.findNode(id)
	return isListed && member.Zone != s.identity.Zone
}

// newAnonymousClient returns a client for the checks that precede the registration, when no peer knows this process's
// key. It accepts only the keys of the nodes in servers.
func newAnonymousClient(rpcName string, servers ...ring.Node) *transport.Client {
	return transport.NewClient(transport.ClientConfig{
		ClusterID: rpcName, TLS: &transport.TLSConfig{AuthorizePeer: keyring.NewStaticAuthorizer(servers...)},
	})
}

const probeReadInterval = 20 * time.Millisecond

var probeNamePattern = regexp.MustCompile(`^[A-Z2-7]{1,64}$`)

// registerProbeObjectMethod serves checkPeersShareBucket. Its callers are anonymous, so they choose neither the object's
// prefix nor the bucket's load.
func (s *services) registerProbeObjectMethod(server *transport.Server) {
	readTicks := time.Tick(probeReadInterval)
	transport.HandleTyped(server, transport.MethodFindProbeObject, func(ctx context.Context, probeName string) (bool, error) {
		if !probeNamePattern.MatchString(probeName) {
			return false, status.Errorf(status.InvalidArgument, "probe name %q must match %s", probeName, probeNamePattern)
		}
		select {
		case <-readTicks:
		case <-ctx.Done():
			return false, ctx.Err()
		}
		hasProbe, err := s.readProbeObject(ctx, probeName)
		if err != nil {
			return false, status.Errorf(status.Unavailable, "cannot read the probe object") // err names the bucket's address.
		}
		return hasProbe, nil
	})
}
