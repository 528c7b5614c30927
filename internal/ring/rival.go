package ring

// FindRival returns the process to which the one with the identity own and startToken must yield its node ID, or nil. h is
// the ID's current registration, and r is the process's ring or nil.
//
// A rival normally has a later generation. It has the same one if the registration was deleted or rolled back before
// anything else recorded that generation. The ring and the peers cannot tell two such processes apart, so a process
// continues only if the registration and the ring both name it. The next start gets an unused generation.
func (h Holder) FindRival(own Node, startToken string, r *Ring) *Node {
	if h.Node.Generation >= own.Generation && h.StartToken != startToken {
		return &h.Node
	}
	if r == nil {
		return nil
	}
	if listed, _ := r.GetNode(own.ID); listed.Generation == own.Generation && listed.RPCAddress != own.RPCAddress {
		return &listed
	}
	return nil
}
