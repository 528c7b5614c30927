package transport_test

import (
	"crypto/tls"
	"testing"

	"ringlog/internal/bucket/identity"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

// newTLSConfig returns the configuration of a node of a new cluster.
func newTLSConfig(t testing.TB) *tls.Config {
	t.Helper()
	authority, err := identity.GenerateAuthority()
	if err != nil {
		t.Fatal(err)
	}
	config, err := authority.IssueTLSConfig("node")
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestMutualTLSAdmitsOnlyNodesOfTheCluster(t *testing.T) {
	member := newTLSConfig(t)
	peer := startEchoServer(t, transport.ServerConfig{TLS: member}).GetPeer()
	assertEcho(t, transporttest.StartClient(t, transport.ClientConfig{TLS: member}), peer)

	otherCluster := newTLSConfig(t)
	withoutCertificate, withForeignCertificate := member.Clone(), member.Clone()
	withoutCertificate.Certificates, withForeignCertificate.Certificates = nil, otherCluster.Certificates
	for _, config := range []*tls.Config{nil, otherCluster, withoutCertificate, withForeignCertificate} {
		_, err := transporttest.StartClient(t, transport.ClientConfig{TLS: config}).Call(t.Context(), peer, methodEcho)
		assertCode(t, err, status.Unavailable)
	}
}
