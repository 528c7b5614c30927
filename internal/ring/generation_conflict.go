package ring

// FindGenerationConflict returns the process to which the one with the identity own and startToken must yield its node ID, or nil. h is
// the ID's current registration, r is the process's ring or nil, and replicas are the statuses of its replicas.
//
// A conflicting process normally has a later generation. It has the same one if the registration was deleted or rolled back before
// anything else recorded that generation. The ring and the peers cannot tell two such processes apart, so a process
// continues only if the registration and the ring both name it, and no peer has seen a later generation. The next start
// gets a higher one.
func (h Holder) FindGenerationConflict(own Node, startToken string, r *Ring, replicas []ReplicaStatus) *Node {
	if h.Node.Generation >= own.Generation && h.StartToken != startToken {
		return &h.Node
	}
	if r == nil {
		return nil
	}
	if listed, _ := r.GetNode(own.ID); r.HasGenerationConflict(own) {
		return &listed
	}
	for _, status := range replicas {
		partition, _ := r.GetPartition(status.Partition)
		if rank := partition.GetRank(own.ID); rank >= 0 && status.SeenGenerations[rank] > own.Generation {
			return &Node{ID: own.ID, Generation: status.SeenGenerations[rank], RPCAddress: "an unknown address"}
		}
	}
	return nil
}

// HasGenerationConflict reports whether r, which may be nil, lists the generation of node for a process at another address. Writers
// then send to that process, so the replicas, the disk and the stop markers of node prove nothing. An empty
// node.RPCAddress is not checked.
func (r *Ring) HasGenerationConflict(node Node) bool {
	if r == nil || node.RPCAddress == "" {
		return false
	}
	listed, _ := r.GetNode(node.ID)
	return listed.Generation == node.Generation && listed.RPCAddress != node.RPCAddress
}
