package simulation

import (
	"context"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// recentPeers implements catalog.Peers for the current task. Its messages are lost, delayed and duplicated like all others.
type recentPeers struct{ *ringFollower }

// getRecentPeers returns nil unless the world has receipts.
func (f *ringFollower) getRecentPeers() catalog.Peers {
	if !f.world.hasReceipts {
		return nil
	}
	return recentPeers{f}
}

// PrefetchObjects does nothing, because a simulated query reads every section from the bucket.
func (recentPeers) PrefetchObjects(context.Context, []catalog.Object) {}

func (p recentPeers) listHolders(tenant string) []ring.Node {
	if p.Current() == nil {
		return nil
	}
	return p.Current().GetWorkers(tenant, 2)
}

func (p recentPeers) GetManifestEpoch() uint64 {
	if current := p.Current(); current != nil {
		return current.ManifestEpoch
	}
	return 0
}

func (p recentPeers) StoreCopy(_ context.Context, stored catalog.Copy) (hasAnyConflict bool) {
	for _, holder := range p.listHolders(stored.Tenant) {
		hasConflict, _ := awaitNode(p.world, controlMessage, holder.GetPeer(), func(n *node) bool { return n.storeCopy(stored) })
		hasAnyConflict = hasAnyConflict || hasConflict
	}
	return hasAnyConflict
}

func (p recentPeers) StartCopy(_ context.Context, stored catalog.Copy) {
	for _, holder := range p.listHolders(stored.Tenant) {
		p.world.sendToNode(controlMessage, p.process, holder.GetPeer(), func(n *node) { n.storeCopy(stored) })
	}
}

func (n *node) storeCopy(stored catalog.Copy) (hasConflict bool) {
	isNewer, hasConflict := stored.CompareRoots(n.manifestCopies[stored.Key])
	if isNewer {
		n.manifestCopies[stored.Key] = stored.Data
	} else if hasConflict {
		delete(n.manifestCopies, stored.Key)
	}
	return hasConflict
}

func (p recentPeers) ReadCopy(_ context.Context, tenant, key string, accept func([]byte) error) error {
	for _, holder := range p.listHolders(tenant) {
		data, _ := awaitNode(p.world, readMessage, holder.GetPeer(), func(n *node) []byte { return n.manifestCopies[key] })
		if accept(data) == nil {
			p.world.countEvent("a query reads a copy of a manifest")
			return nil
		}
	}
	return errTimeout
}

func (p recentPeers) SendReceipts(_ context.Context, receipts []model.CommitReceipt) {
	current := p.Current()
	if current == nil {
		return
	}
	for _, receipt := range receipts {
		partition, _ := current.GetPartition(receipt.Partition)
		for _, id := range partition.Replicas {
			if member, isListed := current.GetNode(id); isListed {
				p.world.sendToNode(receiptMessage, p.process, member.GetPeer(), func(n *node) {
					if held := n.getReplica(receipt.Partition); held != nil {
						held.AddReceipt(receipt)
					}
				})
			}
		}
	}
	p.world.sleep(10 * time.Millisecond)
}
