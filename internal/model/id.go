package model

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
)

// NodeID names a node. It is stable across restarts.
type NodeID string

// Peer is the target of an RPC. The address alone does not identify a node, because addresses are reused.
type Peer struct {
	ID      NodeID
	Address string
}

// PartitionID names a partition. IDs are never reused.
type PartitionID uint32

// ReplicaCount is the number of replicas of a partition, and QuorumSize the number that a read or write needs.
const (
	ReplicaCount = 3
	QuorumSize   = 2
)

// Incarnation is 128 random bits that name one writer for the life of one process.
type Incarnation [16]byte

// NewIncarnation returns a random incarnation.
func NewIncarnation() Incarnation {
	var incarnation Incarnation
	rand.Read(incarnation[:])
	return incarnation
}

func (i Incarnation) String() string { return hex.EncodeToString(i[:]) }

// ID names a record or a notice within one partition. A writer numbers its IDs consecutively in each partition.
type ID struct {
	Writer   Incarnation `cbor:"Writer"`
	Sequence uint64      `cbor:"Sequence"`
}

func (id ID) String() string { return fmt.Sprintf("%s-%d", id.Writer, id.Sequence) }

// CompareIDs orders IDs by writer, then by sequence.
func CompareIDs(a, b ID) int {
	return cmp.Or(compareWriters(&a.Writer, &b.Writer), cmp.Compare(a.Sequence, b.Sequence))
}

// compareWriters orders incarnations as bytes.Compare does, at a lower cost.
func compareWriters(a, b *Incarnation) int {
	first, second := binary.BigEndian.Uint64(a[:8]), binary.BigEndian.Uint64(b[:8])
	if first == second {
		return cmp.Compare(binary.BigEndian.Uint64(a[8:]), binary.BigEndian.Uint64(b[8:]))
	}
	return cmp.Compare(first, second)
}

// MaxTenantIDBytes is the length limit of a tenant ID.
const MaxTenantIDBytes = 150

// ValidateTenantID returns an error that names the cause if tenant is not a valid tenant ID.
func ValidateTenantID(tenant string) error {
	if tenant == "" || len(tenant) > MaxTenantIDBytes {
		return fmt.Errorf("tenant ID has %d bytes; it must have 1 to %d", len(tenant), MaxTenantIDBytes)
	}
	if tenant == "." || tenant == ".." {
		return fmt.Errorf("tenant ID %q is reserved", tenant)
	}
	for _, character := range tenant {
		isAlphanumeric := 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' ||
			'0' <= character && character <= '9'
		if !isAlphanumeric && !strings.ContainsRune("!-_.*'()", character) {
			return fmt.Errorf("tenant ID %q contains %q; only A-Z, a-z, 0-9 and !-_.*'() are allowed", tenant, character)
		}
	}
	return nil
}
