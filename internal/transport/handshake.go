package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/nodekey"
)

const (
	// handshakeTimeout also limits the lifetime of an anonymous connection.
	handshakeTimeout = 10 * time.Second
	// maxAnonymousBytes limits all frames that a client sends on one anonymous connection, and thereby its memory.
	maxAnonymousBytes = 4 << 10

	// With TLS, the server follows its preface with one of these bytes.
	keyRefused  byte = 0
	keyAccepted byte = 1
)

var errKeyRefused = errors.New("the peer refused this node's key: it cannot read this node's registration, or uses another bucket")

// PeerAuthorizer returns nil if peer, which has proved that it holds its keys, is a node of the cluster. ctx ends with the
// connection. Until then, the authorizer may call disconnect to revoke its decision.
type PeerAuthorizer func(ctx context.Context, peer nodekey.Identity, disconnect context.CancelCauseFunc) error

// TLSConfig configures mutual TLS with node keys.
type TLSConfig struct {
	// Certificate is that of nodekey.Credentials. A client without one is anonymous; see allowsAnonymousCalls.
	Certificate   tls.Certificate
	AuthorizePeer PeerAuthorizer
}

// newLibraryConfig returns the configuration of both a server and a client. It accepts any certificate, because the library
// calls its verification hooks before the peer has proved that it holds the key. The handshakes below authorize the peer.
func (c *TLSConfig) newLibraryConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.Certificate},
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.Certificate, nil },
		ClientAuth:                  tls.RequestClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// performHandshake returns the stream of c once the server is the node that l names, and each side has accepted the other.
func (l *link) performHandshake(c *clientConnection, socket net.Conn) (*stream, error) {
	config := l.client.config.TLS
	stream := newStream(socket, config, tls.Client)
	if config == nil {
		return stream, l.exchangePrefaces(c, stream)
	}
	if err := l.exchangePrefaces(c, stream); err != nil {
		return nil, err
	}
	server, err := nodekey.ParseChain(stream.getPeerCertificates())
	if err != nil {
		return nil, err
	}
	if server.NodeID != l.peer.ID {
		return nil, fmt.Errorf("the peer has a certificate of node %.253q: expected node %q", server.NodeID, l.peer.ID)
	}
	if err := config.AuthorizePeer(c.ctx, server, c.fail); err != nil {
		return nil, err
	}
	var decision [1]byte
	if _, err := io.ReadFull(stream, decision[:]); err != nil || decision[0] != keyAccepted {
		return nil, cmp.Or(err, errKeyRefused)
	}
	return stream, nil
}

func (l *link) exchangePrefaces(c *clientConnection, stream net.Conn) error {
	expected := newPreface(l.class.getWireClass(), l.client.config.ClusterID, l.peer.ID, l.client.config.Versions)
	var actual preface
	_, err := stream.Write(expected.encode())
	if err == nil {
		// The kernel accepts connections for a paused process. Waiting for its preface also keeps requests out of socket
		// buffers, from which it would run them long after they have failed.
		actual, err = readPreface(stream)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return fmt.Errorf("the peer closed the connection; it runs an earlier release or has a local fault: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.peerVersions = actual.supported
	return cmp.Or(err, checkPrefaces(expected, actual), l.client.config.Versions.CheckPeer(actual.supported, actual.active))
}

// performHandshake returns the stream and the class of c once the client is authorized or anonymous. ctx and disconnect belong
// to the connection.
func (c *serverConnection) performHandshake(ctx context.Context, socket net.Conn, disconnect context.CancelCauseFunc,
) (*stream, Class, error) {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, 0, err
	}
	config := c.server.config.TLS
	stream := newStream(socket, config, tls.Server)
	if config == nil {
		class, err := c.acceptPreface(stream)
		return stream, class, cmp.Or(err, socket.SetDeadline(time.Time{}))
	}
	class, err := c.acceptPreface(stream)
	if err != nil {
		return nil, 0, err
	}
	chain := stream.getPeerCertificates()
	if c.isAnonymous = len(chain) == 0; !c.isAnonymous {
		client, err := nodekey.ParseChain(chain)
		if err == nil {
			err = config.AuthorizePeer(ctx, client, disconnect)
		}
		if err == nil {
			err = socket.SetDeadline(time.Time{})
		}
		if err != nil {
			_, _ = stream.Write([]byte{keyRefused}) // The connection ends either way.
			return nil, 0, err
		}
	}
	_, err = stream.Write([]byte{keyAccepted})
	return stream, class, err
}

// acceptPreface reads the client's preface and answers with the server's, from which a refused client learns the cause.
func (c *serverConnection) acceptPreface(stream net.Conn) (Class, error) {
	expected, err := readPreface(stream)
	if err != nil && !errors.Is(err, envelope.ErrUnsupportedVersion) {
		return 0, err
	}
	config := &c.server.config
	actual := newPreface(expected.class, config.ClusterID, config.NodeID, config.Versions)
	c.peerVersions = expected.supported
	_, writeErr := stream.Write(actual.encode())
	return actual.class, cmp.Or(err, writeErr, checkPrefaces(expected, actual), config.Versions.CheckPeer(expected.supported, expected.active))
}

// checkAnonymousFrame returns an error, which closes the connection, unless a client without a key may send header.
func (c *serverConnection) checkAnonymousFrame(header frameHeader) error {
	if c.anonymousBytes += headerSize + header.payloadSize; c.anonymousBytes > maxAnonymousBytes {
		return fmt.Errorf("an anonymous client sent more than %d bytes", maxAnonymousBytes)
	}
	if header.kind == kindRequest && !allowsAnonymousCalls(header.method) {
		return fmt.Errorf("RPC method %d requires a node key", header.method)
	}
	return nil
}

// allowsAnonymousCalls reports whether methodID is a check that a node performs before it registers its keys. Those methods
// change nothing, and reveal no tenant's data.
func allowsAnonymousCalls(methodID uint16) bool {
	return methodID == MethodProbe.ID || methodID == MethodFindProbeObject.ID
}
