package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/version"
)

const (
	protocolMagic   = "RLRPC"
	protocolVersion = 5
	// prefaceHeaderSize covers the magic, the version, the class and the lengths of the two IDs.
	prefaceHeaderSize = len(protocolMagic) + 4
	// clusterVersionsSize covers the three cluster versions that follow the IDs.
	clusterVersionsSize = 6
)

// preface starts a connection in each direction. Both prefaces name the server, so that a connection to an address that
// another node or cluster has taken over carries no request.
type preface struct {
	class     Class
	clusterID string
	serverID  model.NodeID
	// supported and active are the cluster versions of the sender's version.Gate.
	supported version.Range
	active    version.Cluster
}

func newPreface(class Class, clusterID string, serverID model.NodeID, versions *version.Gate) preface {
	return preface{class, clusterID, serverID, versions.GetSupported(), versions.GetActive()}
}

func (p preface) encode() []byte {
	header := append([]byte(protocolMagic), protocolVersion, byte(p.class), byte(len(p.clusterID)), byte(len(p.serverID)))
	data := append(append(header, p.clusterID...), p.serverID...)
	for _, field := range [...]version.Cluster{p.supported.Min, p.supported.Max, p.active} {
		data = binary.LittleEndian.AppendUint16(data, uint16(field))
	}
	return data
}

func readPreface(source io.Reader) (preface, error) {
	var header [prefaceHeaderSize]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return preface{}, err
	}
	fields := header[len(protocolMagic):]
	protocol, class, clusterIDSize, serverIDSize := fields[0], Class(fields[1]), int(fields[2]), int(fields[3])
	switch {
	case string(header[:len(protocolMagic)]) != protocolMagic:
		return preface{}, errors.New("the connection does not start with the RPC preface")
	case protocol != protocolVersion:
		return preface{}, fmt.Errorf("%w: the peer has RPC protocol version %d, and this node has %d; all nodes must run the same release",
			envelope.ErrUnsupportedVersion, protocol, protocolVersion)
	case class != class.getWireClass():
		return preface{}, fmt.Errorf("connection class %d is unknown", class)
	}
	idsSize := clusterIDSize + serverIDSize
	body := make([]byte, idsSize+clusterVersionsSize)
	if _, err := io.ReadFull(source, body); err != nil {
		return preface{}, err
	}
	getVersion := func(index int) version.Cluster {
		return version.Cluster(binary.LittleEndian.Uint16(body[idsSize+2*index:]))
	}
	return preface{
		class: class, clusterID: string(body[:clusterIDSize]), serverID: model.NodeID(body[clusterIDSize:idsSize]),
		supported: version.Range{Min: getVersion(0), Max: getVersion(1)}, active: getVersion(2),
	}, nil
}

var errWrongTarget = errors.New("wrong RPC target")

// checkPrefaces returns an error unless the server is the one that the client meant to reach.
func checkPrefaces(client, server preface) error {
	if client.class != server.class || client.clusterID != server.clusterID || client.serverID != server.serverID {
		return fmt.Errorf("%w: a connection for node %q of cluster %q reached node %q of cluster %q",
			errWrongTarget, client.serverID, client.clusterID, server.serverID, server.clusterID)
	}
	return nil
}
