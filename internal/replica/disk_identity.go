package replica

import (
	"fmt"
	"slices"

	"ringlog/internal/model"
)

// DiskIdentity is what a data directory records about its owner and its last start. Its zero value is a new directory.
type DiskIdentity struct {
	ClusterID string
	// StartToken is the token of the last start that used this disk. The bucket holds that of the node's last start.
	StartToken string
	// PendingStartTokens are those of later starts on this disk that may have registered, but have not opened it.
	PendingStartTokens []string `cbor:",omitempty"`
	// WALIdentity differs between the WAL and a copy of it.
	WALIdentity string
	Proof       Disk
	// NodeID is empty if the first release wrote the directory. StartToken then shows the owner.
	NodeID model.NodeID `cbor:",omitempty"`
	// FlushedStartToken is that of a start that ended with every record in the bucket. It is emptied before a replica starts.
	FlushedStartToken string `cbor:",omitempty"`
	// RingVersion is that of a ring that the node has used. The bucket's ring must never be older.
	RingVersion uint64 `cbor:",omitempty"`
	// RPCName is that of the cluster at the last start. It differs between the buckets before and after a move.
	RPCName string `cbor:",omitempty"`
}

// CheckOwner returns an error if the directory belongs to another cluster or node. An empty argument is not checked.
// The error's text completes the sentence "the data directory ...".
func (d *DiskIdentity) CheckOwner(clusterID string, nodeID model.NodeID) error {
	if d.ClusterID != "" && clusterID != "" && d.ClusterID != clusterID {
		return fmt.Errorf("belongs to cluster %s, but the bucket belongs to cluster %s", d.ClusterID, clusterID)
	}
	if d.NodeID != "" && nodeID != "" && d.NodeID != nodeID {
		return fmt.Errorf("belongs to node %q, but --node-id is %q", d.NodeID, nodeID)
	}
	return nil
}

// HasRunOnOtherBucket reports whether the last start used another copy of the bucket, after the copies had diverged.
// The cluster of this bucket has rpcName, and the node's registration in it has generation and token.
//
// The notices and published IDs of such a directory describe objects of the other copy. Peers would adopt them, and drop
// their own records and notices.
func (d *DiskIdentity) HasRunOnOtherBucket(rpcName string, generation uint64, token string) bool {
	starts := d.Proof.StartPositions
	if d.RPCName == "" || d.RPCName == rpcName || len(starts) == 0 || token == "" {
		return false
	}
	return starts[len(starts)-1].Generation >= generation && !d.hasStartToken(token)
}

// DiskStart is what a registered start has found on its disk.
type DiskStart struct {
	NodeID  model.NodeID
	RPCName string
	// Token is this start's, and PreviousToken that of the registration which it replaced.
	Token, PreviousToken string
	Position             GenerationPosition
	WALIdentity          string
	// WitnessedPosition is the last one that the node has stored in the bucket.
	WitnessedPosition GenerationPosition
	// IsIntact is false if a file was missing, corrupt or restored.
	IsIntact bool
}

func (d *DiskIdentity) hasStartToken(token string) bool {
	return token != "" && (token == d.StartToken || slices.Contains(d.PendingStartTokens, token))
}

// PrepareStart precedes the registration of the start with token, which replaces that with previousToken. If d is stored
// first, a crash before RecordStart keeps the proof. It reports whether d has changed.
func (d *DiskIdentity) PrepareStart(token, previousToken string) (isChanged bool) {
	var pending []string
	if d.hasStartToken(previousToken) {
		pending = []string{previousToken, token}
	}
	isChanged = !slices.Equal(pending, d.PendingStartTokens)
	d.PendingStartTokens = pending
	return isChanged
}

// RecordStart updates d, and reports whether the disk is provably the one, with all its data, on which the node last
// ran (I6).
func (d *DiskIdentity) RecordStart(start DiskStart) (isSame bool) {
	isSame = start.IsIntact && d.hasStartToken(start.PreviousToken) && d.WALIdentity == start.WALIdentity &&
		!d.Proof.AddStart(start.Position, true, "").wasRolledBack(start.WitnessedPosition)
	d.Proof = d.Proof.AddStart(start.Position, isSame, start.Token)
	d.NodeID, d.RPCName = start.NodeID, start.RPCName
	d.StartToken, d.PendingStartTokens = start.Token, nil
	d.WALIdentity = start.WALIdentity
	return isSame
}
