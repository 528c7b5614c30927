package membership

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// maxNamedNodes bounds the node IDs in an error.
const maxNamedNodes = 5

// formatFault records that an object in the bucket has a newer format. It lasts until the object is read successfully, since
// an outage of the bucket does not make the object readable.
type formatFault struct{ err atomic.Pointer[error] }

func (f *formatFault) observeRead(err error) {
	if err == nil || errors.Is(err, envelope.ErrUnsupportedVersion) {
		f.err.Store(&err)
	}
}

func (f *formatFault) getError() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// CheckVersions returns envelope.ErrUnsupportedVersion while this node cannot follow the ring or reach a quorum, because
// another release has written the ring or the lease, or runs on too many peers.
func (s *Service) CheckVersions() error {
	return cmp.Or(s.ringFormatFault.getError(), s.leaseFormatFault.getError(), s.config.Client.CheckPeerVersions())
}

// CheckPeersUpgraded returns envelope.ErrUnsupportedVersion if the ring lists a serving peer without keys, whose last
// start therefore had an earlier protocol. Such a peer may also be stopped, so this only explains why a start is waiting.
func (s *Service) CheckPeersUpgraded() error {
	var ids []model.NodeID
	if current := s.Current(); current != nil {
		for _, node := range current.GetServingNodes() {
			if node.ProcessKey == "" && node.ID != s.config.Node.ID {
				ids = append(ids, node.ID)
			}
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the ring lists %d peers with an earlier release, including %v; stop all nodes before an upgrade",
		envelope.ErrUnsupportedVersion, len(ids), ids[:min(len(ids), maxNamedNodes)])
}
