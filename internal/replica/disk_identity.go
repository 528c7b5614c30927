package replica

import (
	"fmt"

	"ringlog/internal/model"
)

// DiskIdentity is what a data directory records about its owner and its last start. Its zero value is a new directory.
type DiskIdentity struct {
	ClusterID string
	// StartToken is the token of the last start that used this disk. The bucket holds that of the node's last start.
	StartToken string
	// WALIdentity differs between the WAL and a copy of it.
	WALIdentity string
	Proof       Disk
	// NodeID is empty if the first release wrote the directory. StartToken then shows the owner.
	NodeID model.NodeID `cbor:",omitempty"`
	// FlushedStartToken is that of a start that ended with every record in the bucket. It is emptied before a replica starts.
	FlushedStartToken string `cbor:",omitempty"`
	// RingVersion is that of a ring that the node has used. The bucket's ring must never be older.
	RingVersion uint64 `cbor:",omitempty"`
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

// DiskStart is what a registered start has found on its disk.
type DiskStart struct {
	NodeID model.NodeID
	// Token is this start's, and PreviousToken that of the registration which it replaced.
	Token, PreviousToken string
	Position             GenerationPosition
	WALIdentity          string
	// IsIntact is false if a file was missing or corrupt.
	IsIntact bool
}

// RecordStart updates d, and reports whether the disk is provably the one, with all its data, on which the node last
// ran (I6). After a crash between the registration and the storing of d, the next start finds that it is not.
func (d *DiskIdentity) RecordStart(start DiskStart) (isSame bool) {
	isSame = start.IsIntact && d.StartToken != "" && d.StartToken == start.PreviousToken && d.WALIdentity == start.WALIdentity
	d.Proof = d.Proof.AddStart(start.Position, isSame, start.Token)
	d.NodeID = start.NodeID
	d.StartToken = start.Token
	d.WALIdentity = start.WALIdentity
	return isSame
}
