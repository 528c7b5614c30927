package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

// An ID belongs to one running process, and a data directory to one ID. Three empty processes that took the IDs of a
// running partition would catch up from each other and hide its records, and so would nodes on each other's
// directories. A start therefore checks both before it changes anything. A holder that was paused or cut off loses its
// ID all the same, and stops when it finds out.

// ErrIDConflict ends a start, since only an operator can resolve it.
var ErrIDConflict = errors.New("identity conflict")

const (
	holderProbeInterval = 100 * time.Millisecond
	// A node reads its registration at the shorter interval while it has a silent peer or the ring shows a later start.
	minRegistrationCheckInterval = 2 * time.Second
	maxRegistrationCheckInterval = time.Minute
)

// WaitForHolderExit returns nil once the process self may take its node ID over from holder. It returns ErrIDConflict if
// holder is running, and waits if it is stopping or silent. It calls reportWait once before it waits.
func WaitForHolderExit(ctx context.Context, client *transport.Client, self ring.Node, holder ring.Holder,
	reportWait func(probeErr error),
) error {
	isReported := false
	for deadline := time.Now().Add(ring.HolderTimeout); time.Now().Before(deadline); {
		response, err := probeProcess(ctx, client, holder.Node.GetPeer(), holder.StartToken)
		if errors.Is(err, transport.ErrPeerAbsent) {
			break
		}
		if err == nil && !response.IsStopping {
			return fmt.Errorf("%w: node ID %q belongs to the running process at %s (HTTP %s), so this process at %s cannot have it; "+
				"stop that process, or use another --node-id and --data-dir",
				ErrIDConflict, holder.Node.ID, holder.Node.RPCAddress, holder.Node.HTTPAddress, self.RPCAddress)
		}
		if err == nil {
			deadline = time.Now().Add(ring.HolderTimeout)
		}
		if !isReported {
			isReported = true
			reportWait(err)
		}
		if !wait.Sleep(ctx, holderProbeInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// WatchRegistration returns ErrIDConflict once a later start has taken the node's ID over from the process with
// startToken, or nil when ctx ends.
func (s *Service) WatchRegistration(ctx context.Context, startToken string) error {
	checkTime := time.Now()
	for wait.Sleep(ctx, minRegistrationCheckInterval) {
		if !s.mayBeSuperseded() && time.Since(checkTime) < maxRegistrationCheckInterval {
			continue
		}
		checkTime = time.Now()
		holder, err := ring.ReadHolder(ctx, s.config.Bucket, s.config.Node.ID)
		conflicting := holder.FindGenerationConflict(s.config.Node, startToken, s.Current(), s.config.GetStatuses())
		if err != nil || conflicting == nil {
			continue
		}
		return status.Errorf(status.Unavailable, "%w: the process at %s has taken node ID %q over from this process at %s",
			ErrIDConflict, conflicting.RPCAddress, s.config.Node.ID, s.config.Node.RPCAddress)
	}
	return nil
}

// mayBeSuperseded is true soon after a takeover, since the ring and the peers turn to the new process.
func (s *Service) mayBeSuperseded() bool {
	current := s.Current()
	if current == nil {
		return true
	}
	entry, _ := current.GetNode(s.config.Node.ID)
	return entry.Generation != s.config.Node.Generation || controller.HasSilentPeer(s.config.GetStatuses())
}
