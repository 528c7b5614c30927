package transport_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/model"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

func TestSuspendedServerIsUnhealthyUntilItResumes(t *testing.T) {
	server, localClient := transporttest.Start(t, "a")
	server.Handle(methodTest, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	remoteClient := transporttest.StartClient(t, transport.ClientConfig{})
	isServed := func(client *transport.Client) bool {
		_, err := client.Call(t.Context(), server.GetPeer(), methodTest)
		return err == nil
	}
	if !isServed(remoteClient) {
		t.Fatal("the call before the suspension failed")
	}
	server.SetSuspended(true)
	waittest.WaitUntil(t, time.Minute, "the server is unhealthy", func() bool { return !remoteClient.IsHealthy(server.GetPeer()) })
	if isServed(remoteClient) || !isServed(localClient) {
		t.Fatal("expected a suspended server to serve only local calls")
	}
	server.SetSuspended(false)
	waittest.WaitUntil(t, time.Minute, "the server answers", func() bool { return isServed(remoteClient) })
}

func TestClosedPortAndOtherNodeShowAnAbsentPeer(t *testing.T) {
	running, _ := transporttest.Start(t, "running")
	stopped := transporttest.StartServer(t, transport.ServerConfig{NodeID: "stopped", ListenAddress: clustertest.FindFreeAddress(t)})
	stopped.Close()
	client := transporttest.StartClient(t, transport.ClientConfig{})
	for _, peer := range []model.Peer{stopped.GetPeer(), {ID: "stopped", Address: running.GetAddress()}} {
		if _, err := client.Call(t.Context(), peer, methodTest); !errors.Is(err, transport.ErrPeerAbsent) {
			t.Errorf("call to %v: expected ErrPeerAbsent, actual %v", peer, err)
		}
	}
}
