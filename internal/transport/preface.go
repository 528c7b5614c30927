package transport

import (
	"errors"
	"fmt"
	"io"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

const (
	protocolMagic   = "RLRPC"
	protocolVersion = 5
	// prefaceHeaderSize covers the magic, the version, the class and the lengths of the two IDs.
	prefaceHeaderSize = len(protocolMagic) + 4
)

// preface starts a connection in each direction. Both prefaces name the server, so that a connection to an address that
// another node or cluster has taken over carries no request.
type preface struct {
	class     Class
	clusterID string
	serverID  model.NodeID
}

func (p preface) encode() []byte {
	header := append([]byte(protocolMagic), protocolVersion, byte(p.class), byte(len(p.clusterID)), byte(len(p.serverID)))
	return append(append(header, p.clusterID...), p.serverID...)
}

func readPreface(source io.Reader) (preface, error) {
	var header [prefaceHeaderSize]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return preface{}, err
	}
	fields := header[len(protocolMagic):]
	version, class, clusterIDSize, serverIDSize := fields[0], Class(fields[1]), int(fields[2]), int(fields[3])
	switch {
	case string(header[:len(protocolMagic)]) != protocolMagic:
		return preface{}, errors.New("the connection does not start with the RPC preface")
	case version != protocolVersion:
		return preface{}, fmt.Errorf("%w: the peer has RPC protocol version %d, and this node has %d; all nodes must run the same release",
			envelope.ErrUnsupportedVersion, version, protocolVersion)
	case class >= classCount:
		return preface{}, fmt.Errorf("connection class %d is unknown", class)
	}
	ids := make([]byte, clusterIDSize+serverIDSize)
	if _, err := io.ReadFull(source, ids); err != nil {
		return preface{}, err
	}
	return preface{class, string(ids[:clusterIDSize]), model.NodeID(ids[clusterIDSize:])}, nil
}

var errWrongTarget = errors.New("wrong RPC target")

// checkPrefaces returns an error unless the server is the one that the client meant to reach.
func checkPrefaces(client, server preface) error {
	if client != server {
		return fmt.Errorf("%w: a connection for node %q of cluster %q reached node %q of cluster %q",
			errWrongTarget, client.serverID, client.clusterID, server.serverID, server.clusterID)
	}
	return nil
}
