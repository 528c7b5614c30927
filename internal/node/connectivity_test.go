package node

import (
	"errors"
	"strings"
	"testing"

	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestOnlyAOneWayBlockIsAConnectivityFault(t *testing.T) {
	failure := errors.New("injected probe failure")
	for name, test := range map[string]struct {
		reachedCount  int
		failures      []error
		isPolled      bool
		expectedFault string
	}{
		"no inbound connection":    {0, []error{failure, failure}, false, "accepts no RPC connection"},
		"no outbound connection":   {0, nil, true, "opens no RPC connection"},
		"all peers are dead":       {0, nil, false, ""},
		"the only peer is blocked": {0, []error{failure}, false, ""},
		"one peer is connected":    {1, []error{failure, failure}, true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			var detector connectivityDetector
			var pollCount uint64
			for range blockedCheckCount {
				if fault := detector.getFault(); fault != nil {
					t.Fatalf("expected no fault before %d checks, actual %v", blockedCheckCount, fault)
				}
				if test.isPolled {
					pollCount++
				}
				detector.observeCheck(test.reachedCount, test.failures, pollCount)
			}
			detector.observeCheck(0, nil, pollCount)
			if fault := detector.getFault(); (fault == nil) != (test.expectedFault == "") || fault != nil && !strings.Contains(fault.Error(), test.expectedFault) {
				t.Errorf("expected fault %q, actual %v", test.expectedFault, fault)
			}
			if detector.observeCheck(1, nil, pollCount); detector.getFault() != nil {
				t.Errorf("expected a success to end the fault, actual %v", detector.getFault())
			}
		})
	}
}

func TestPeerWithoutOutboundRPCDoesNotKeepANodeUnready(t *testing.T) {
	members := ringtest.NewNodes(3)
	self, healthy, blocked := startProbedNode(t, members[0], "self"), startProbedNode(t, members[1], "healthy"), startProbedNode(t, members[2], "blocked")
	blocked.client.Close()
	peers := []ring.Node{healthy.identity, blocked.identity}
	if self.checkAdvertisedAddress(t.Context(), peers) == nil {
		t.Error("expected the failure of a peer that knows of no fault to count")
	}
	blocked.readiness.connectivityFault.Store(&errNoOutboundRPC)
	if err := self.checkAdvertisedAddress(t.Context(), peers); err != nil {
		t.Errorf("expected the node to be ready, actual %v", err)
	}
	if blocked.checkRingFault() == nil {
		t.Error("expected the blocked peer to count as dead")
	}
}
