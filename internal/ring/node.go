package ring

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"ringlog/internal/model"
	"ringlog/internal/nodekey"
	"ringlog/internal/version"
)

// Node is a member of the cluster.
type Node struct {
	ID          model.NodeID `json:"id" cbor:"1,keyasint"`
	Zone        string       `json:"zone" cbor:"2,keyasint"`
	RPCAddress  string       `json:"rpc_address" cbor:"3,keyasint"`
	HTTPAddress string       `json:"http_address" cbor:"4,keyasint"`
	// Generation is incremented in the bucket at each start, so it orders the node's incarnations.
	Generation uint64    `json:"generation" cbor:"5,keyasint"`
	Roles      Roles     `json:"roles" cbor:"6,keyasint"`
	State      NodeState `json:"state" cbor:"7,keyasint"`
	// StateVersion is the ring version that set State.
	StateVersion uint64 `json:"state_version,omitzero" cbor:"8,keyasint"`
	// HasUnflushedWAL is set if the node lacks the ingester role, but its data directory may hold records of an earlier start.
	HasUnflushedWAL bool `json:"has_unflushed_wal,omitzero" cbor:"9,keyasint,omitempty"`
	// ProcessKey and DiskKey authenticate the node; see package keyring. They are empty for a start in ring format 1.
	ProcessKey nodekey.Fingerprint `json:"process_key,omitzero" cbor:"10,keyasint,omitempty"`
	DiskKey    nodekey.Fingerprint `json:"disk_key,omitzero" cbor:"11,keyasint,omitempty"`
	// Versions holds the cluster versions that the release of this start supports.
	Versions version.Range `json:"cluster_versions,omitzero" cbor:"12,keyasint,omitzero"`
}

var nodeIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// Validate checks that the node's ID is safe in a bucket key and that it has a role.
func (n Node) Validate() error {
	if !nodeIDPattern.MatchString(string(n.ID)) {
		return fmt.Errorf("node ID %q must match %s", n.ID, nodeIDPattern)
	}
	if n.Roles == 0 || n.Roles&^AllRoles != 0 {
		return fmt.Errorf("node %q has the invalid role set %d", n.ID, uint8(n.Roles))
	}
	return nil
}

// GetPeer returns the target of RPCs to the node.
func (n Node) GetPeer() model.Peer { return model.Peer{ID: n.ID, Address: n.RPCAddress} }

// IsServing reports whether the node is expected to be running.
func (n Node) IsServing() bool {
	return n.State == StateActive || n.State == StateLeaving
}

// IsActiveIngester reports whether the node may be assigned new partitions.
func (n Node) IsActiveIngester() bool {
	return n.State == StateActive && n.Roles.Has(RoleIngester)
}

// NodeState is a node's membership state.
type NodeState uint8

// The node states. Only an active node is assigned new partitions, query work and background jobs.
const (
	StateActive NodeState = iota
	// StateLeaving follows an operator's removal request, until the node's partitions have drained.
	StateLeaving
	// StateRemoved means that the node holds no data and may be stopped. It joins again if it is restarted.
	StateRemoved
	// StateDown means that the node stayed unreachable and was replaced. It joins again when it is reachable.
	StateDown
	// StateLost means that an operator declared the node's data lost. It joins again if it is restarted.
	StateLost
)

var stateNames = []string{"active", "leaving", "removed", "down", "lost"}

func (s NodeState) String() string { return stateNames[s] }

// MarshalText returns the state's name.
func (s NodeState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText parses the state's name.
func (s *NodeState) UnmarshalText(text []byte) error {
	index := slices.Index(stateNames, string(text))
	if index < 0 {
		return fmt.Errorf("unknown node state %q", text)
	}
	*s = NodeState(index)
	return nil
}

// Roles is a set of the jobs that a node performs.
type Roles uint8

// The roles.
const (
	RoleDistributor Roles = 1 << iota
	RoleIngester
	RoleQuerier
	RoleCompactor
	AllRoles = RoleDistributor | RoleIngester | RoleQuerier | RoleCompactor
)

var roleNames = []string{"distributor", "ingester", "querier", "compactor"}

// ParseRoles parses "all" or a comma-separated list of role names.
func ParseRoles(text string) (Roles, error) {
	if text == "all" {
		return AllRoles, nil
	}
	var roles Roles
	for name := range strings.SplitSeq(text, ",") {
		index := slices.Index(roleNames, strings.TrimSpace(name))
		if index < 0 {
			return 0, fmt.Errorf("unknown role %q: expected all, or a list of %s", name, strings.Join(roleNames, ", "))
		}
		roles |= 1 << index
	}
	return roles, nil
}

// Has reports whether r includes every role of roles.
func (r Roles) Has(roles Roles) bool { return r&roles == roles }

// String returns the form that ParseRoles accepts.
func (r Roles) String() string {
	if r == AllRoles {
		return "all"
	}
	var names []string
	for index, name := range roleNames {
		if r.Has(1 << index) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// MarshalText returns the form that ParseRoles accepts.
func (r Roles) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText calls ParseRoles.
func (r *Roles) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRoles(string(text))
	return err
}
