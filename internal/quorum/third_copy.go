package quorum

import (
	"time"

	"ringlog/internal/ring"
)

// thirdCopyDelay is how long two replicas may be silent before the third gets the record, with Client.OmitsThirdCopy.
const thirdCopyDelay = 100 * time.Millisecond

// selectOmittedRank returns the last rank in another zone, so that only one copy leaves this one. That is never the
// first rank, which encodes most records. It returns noRank while a replica is unhealthy.
func (c *Client) selectOmittedRank(r *ring.Ring, p *ring.Partition) int {
	omittedRank := len(p.Replicas) - 1
	for rank, id := range p.Replicas {
		node, _ := r.GetNode(id)
		if !c.environment.IsHealthy(node.GetPeer()) {
			return noRank
		}
		if rank > 0 && node.Zone != c.Zone {
			omittedRank = rank
		}
	}
	return omittedRank
}
