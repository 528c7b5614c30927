package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/transport"
)

var (
	// probeMethod takes no request, and returns a probeResponse. It is served from before the registration.
	probeMethod = transport.Method{ID: 620, Class: transport.ClassControl}
	// probeBackMethod takes a probeBackRequest, probes its sender, and returns a probeBackResponse.
	probeBackMethod = transport.Method{ID: 621, Class: transport.ClassControl}
)

const probeTimeout = 2 * time.Second

type probeResponse struct {
	StartToken string `cbor:"1,keyasint"`
	IsStopping bool   `cbor:"2,keyasint"`
}

type probeBackRequest struct {
	NodeID     model.NodeID `cbor:"1,keyasint"`
	Address    string       `cbor:"2,keyasint"`
	StartToken string       `cbor:"3,keyasint"`
}

type probeBackResponse struct {
	IsReached bool   `cbor:"1,keyasint"`
	Failure   string `cbor:"2,keyasint"`
}

// probeProcess succeeds if the process with startToken answers as peer. Its error wraps transport.ErrPeerAbsent if
// no process or another one listens there.
func probeProcess(ctx context.Context, client *transport.Client, peer model.Peer, startToken string) (probeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := transport.CallTyped[struct{}, probeResponse](ctx, client, peer, probeMethod, struct{}{})
	if err == nil && response.StartToken != startToken {
		err = fmt.Errorf("another process has the ID %q at %s: %w", peer.ID, peer.Address, transport.ErrPeerAbsent)
	}
	return response, err
}

func (s *services) serveProbeBack(ctx context.Context, request probeBackRequest) (probeBackResponse, error) {
	sender := model.Peer{ID: request.NodeID, Address: request.Address}
	_, err := probeProcess(ctx, s.client, sender, request.StartToken)
	s.readiness.probeFailures.RecordProbe(sender.ID, err == nil)
	if err == nil && !s.client.IsHealthy(sender) {
		err = errors.New("not all connections are established yet")
	}
	if fault := s.readiness.connectivityFault.Load(); err != nil && fault != nil {
		return probeBackResponse{}, *fault // The failure says nothing about the sender.
	}
	if err != nil {
		return probeBackResponse{Failure: err.Error()}, nil //nolint:nilerr // The sender must tell it from a failed RPC.
	}
	return probeBackResponse{IsReached: true}, nil
}
