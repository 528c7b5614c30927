package transport_test

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/nodekey"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

func issueCredentials(t testing.TB, id model.NodeID) nodekey.Credentials {
	t.Helper()
	credentials, err := nodekey.IssueCredentials(id, nodekey.GenerateKey())
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

// newTLSConfig returns the configuration of a process that presents certificate, and accepts either key of trusted.
func newTLSConfig(certificate tls.Certificate, trusted ...nodekey.Credentials) *transport.TLSConfig {
	authorize := func(_ context.Context, peer nodekey.Identity, _ context.CancelCauseFunc) error {
		if !slices.ContainsFunc(trusted, func(known nodekey.Credentials) bool {
			return known.ProcessKey == peer.ProcessKey || known.DiskKey == peer.DiskKey
		}) {
			return errors.New("unknown key")
		}
		return nil
	}
	return &transport.TLSConfig{Certificate: certificate, AuthorizePeer: authorize}
}

// startCountingServer returns a server of node "a", and the number of requests that have reached its handlers of methods.
func startCountingServer(t *testing.T, config *transport.TLSConfig, methods ...transport.Method) (model.Peer, *atomic.Int64) {
	server := startEchoServer(t, transport.ServerConfig{NodeID: "a", TLS: config})
	var requestCount atomic.Int64
	for _, method := range methods {
		server.Handle(method, func(context.Context, []byte) ([]byte, error) {
			requestCount.Add(1)
			return nil, nil
		})
	}
	return server.GetPeer(), &requestCount
}

func callWithTLS(t *testing.T, config *transport.TLSConfig, peer model.Peer, method transport.Method, parts ...[]byte) error {
	client := transporttest.StartClient(t, transport.ClientConfig{TLS: config})
	defer client.Close()
	_, err := client.Call(t.Context(), peer, method, parts...)
	return err
}

func TestServerRunsOnlyTheRequestsOfAuthorizedKeys(t *testing.T) {
	server, member, unknown := issueCredentials(t, "a"), issueCredentials(t, "b"), issueCredentials(t, "b")
	peer, requestCount := startCountingServer(t, newTLSConfig(server.Certificate, member), methodTest)
	memberChain, unknownKey := member.Certificate.Certificate, unknown.Certificate.PrivateKey
	for name, config := range map[string]*transport.TLSConfig{
		"no TLS":         nil,
		"no certificate": newTLSConfig(tls.Certificate{}, server),
		"an unknown key": newTLSConfig(unknown.Certificate, server),
		"a member's certificates without its private key": newTLSConfig(
			tls.Certificate{Certificate: memberChain, PrivateKey: unknownKey}, server),
		"a member's disk key that has not signed the process key": newTLSConfig(
			tls.Certificate{Certificate: [][]byte{unknown.Certificate.Certificate[0], memberChain[1]}, PrivateKey: unknownKey}, server),
	} {
		if err := callWithTLS(t, config, peer, methodTest); err == nil || requestCount.Load() != 0 {
			t.Fatalf("%s: expected a refusal, actual %d requests and error %v", name, requestCount.Load(), err)
		}
	}
	if err := callWithTLS(t, newTLSConfig(member.Certificate, server), peer, methodTest); err != nil {
		t.Fatal(err)
	}
}

func TestClientSendsNoRequestToAServerWithoutTheKeyOfItsNode(t *testing.T) {
	expected, otherMember, client := issueCredentials(t, "a"), issueCredentials(t, "b"), issueCredentials(t, "c")
	for name, actual := range map[string]nodekey.Credentials{"an unknown key": issueCredentials(t, "a"), "another member": otherMember} {
		peer, requestCount := startCountingServer(t, newTLSConfig(actual.Certificate, client), methodTest)
		err := callWithTLS(t, newTLSConfig(client.Certificate, expected, otherMember), peer, methodTest)
		if err == nil || requestCount.Load() != 0 {
			t.Errorf("%s: expected a refusal, actual %d requests and error %v", name, requestCount.Load(), err)
		}
	}
}

func TestAnonymousClientMaySendOnlySmallProbes(t *testing.T) {
	server := issueCredentials(t, "a")
	peer, requestCount := startCountingServer(t, newTLSConfig(server.Certificate), transport.MethodProbe, transport.MethodList)
	anonymous := newTLSConfig(tls.Certificate{}, server)
	assertCode(t, callWithTLS(t, anonymous, peer, transport.MethodList), status.Unavailable)
	assertCode(t, callWithTLS(t, anonymous, peer, transport.MethodProbe, make([]byte, 8<<10)), status.Unavailable)
	if err := callWithTLS(t, anonymous, peer, transport.MethodProbe); err != nil || requestCount.Load() != 1 {
		t.Errorf("expected only the small probe to run, actual %d requests and error %v", requestCount.Load(), err)
	}
}

func TestRevocationClosesAnOpenConnection(t *testing.T) {
	credentials := issueCredentials(t, "a")
	var disconnect atomic.Pointer[context.CancelCauseFunc]
	server := startEchoServer(t, transport.ServerConfig{NodeID: "a", TLS: &transport.TLSConfig{
		Certificate: credentials.Certificate,
		AuthorizePeer: func(_ context.Context, _ nodekey.Identity, cancel context.CancelCauseFunc) error {
			disconnect.Store(&cancel)
			return nil
		},
	}})
	server.Handle(methodTest, func(ctx context.Context, _ []byte) ([]byte, error) {
		(*disconnect.Load())(errors.New("revoked"))
		<-ctx.Done()
		return nil, nil
	})
	assertCode(t, callWithTLS(t, newTLSConfig(credentials.Certificate, credentials), server.GetPeer(), methodTest), status.Unavailable)
}
