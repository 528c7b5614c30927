package membership

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/wait/waittest"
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
			detector.observeCheck(0, nil, pollCount)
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

func TestOutboundBlockNeedsOnePollBetweenTwoUnansweredChecks(t *testing.T) {
	for name, test := range map[string]struct {
		pollCounts []uint64
		isFault    bool
	}{
		"a large cluster polls rarely":          {[]uint64{0, 0, 0, 1, 1, 1}, true},
		"the controller stops after its poll":   {[]uint64{1, 1, 1, 1, 1, 1}, false},
		"the connection is not established yet": {[]uint64{0, 0, 0, 0, 1, 1}, false},
	} {
		var detector connectivityDetector
		for _, pollCount := range test.pollCounts {
			detector.observeCheck(0, nil, pollCount)
		}
		if fault := detector.getFault(); (fault != nil) != test.isFault {
			t.Errorf("%s: expected a fault = %t, actual %v", name, test.isFault, fault)
		}
	}
}

func TestConnectivityCheckAsksThePollerAndOtherZones(t *testing.T) {
	members := ringtest.NewNodes(36)
	current, self, poller := ringtest.NewRing(t, members), members[0], members[1]
	for range 20 {
		peers := selectConnectivityPeers(current, self, &poller)
		if !slices.ContainsFunc(peers, func(peer ring.Node) bool { return peer.ID == poller.ID }) ||
			slices.ContainsFunc(peers, func(peer ring.Node) bool { return peer.Zone == self.Zone }) {
			t.Fatalf("expected %s and no node of zone %s, actual %v", poller.ID, self.Zone, peers)
		}
	}
	for index := range members {
		members[index].Zone = self.Zone
	}
	if peers := selectConnectivityPeers(ringtest.NewRing(t, members), self, nil); len(peers) != connectivityPeerCount {
		t.Errorf("in a cluster with one zone, expected %d peers, actual %d", connectivityPeerCount, len(peers))
	}
}

func TestConnectivityCheckAsksTwoOtherZones(t *testing.T) {
	members := ringtest.NewNodes(36)
	current := ringtest.NewRing(t, members)
	for range 2000 {
		peers := selectConnectivityPeers(current, members[0], nil)
		if !slices.ContainsFunc(peers, func(peer ring.Node) bool { return peer.Zone != peers[0].Zone }) {
			t.Fatalf("expected peers of two zones, actual %v", peers)
		}
	}
}

// The former controller shares the zone, so its probe succeeds while those of all other zones fail.
func TestInboundBlockOfTheZoneOfTheLastPollerIsDetected(t *testing.T) {
	failure := errors.New("injected probe failure")
	localSuccess, localFailure := probeResult{zone: "own", isReached: true}, probeResult{zone: "own", failure: failure}
	remoteSuccess, remoteFailure := probeResult{zone: "other", isReached: true}, probeResult{zone: "other", failure: failure}
	thirdZoneFailure := probeResult{zone: "third", failure: failure}
	for name, test := range map[string]struct {
		results           []probeResult
		isPolled, isFault bool
	}{
		"other zones fail":           {[]probeResult{localSuccess, remoteFailure, thirdZoneFailure}, false, true},
		"only one other zone fails":  {[]probeResult{localSuccess, remoteFailure, remoteFailure, {zone: "third"}}, false, false},
		"the controller still polls": {[]probeResult{localSuccess, remoteFailure, thirdZoneFailure}, true, false},
		"another zone succeeds":      {[]probeResult{localSuccess, remoteFailure, thirdZoneFailure, remoteSuccess}, false, false},
		"one remote peer fails":      {[]probeResult{localSuccess, remoteFailure, {zone: "other"}}, false, false},
		"the cluster has one zone":   {[]probeResult{localSuccess, localFailure, localFailure}, false, false},
	} {
		var detector connectivityDetector
		var pollCount uint64
		for range blockedCheckCount {
			if test.isPolled {
				pollCount++
			}
			detector.observeProbes("own", test.results, pollCount)
		}
		if fault := detector.getFault(); (fault != nil) != test.isFault {
			t.Errorf("%s: expected a fault = %t, actual %v", name, test.isFault, fault)
		}
	}
}

func TestLocalFaultIsNoConnectivityFault(t *testing.T) {
	members := ringtest.NewNodes(3)
	self := startProbedNode(t, members[0], "self")
	members[0] = self.self
	for index := 1; index < len(members); index++ {
		members[index] = startProbedNode(t, members[index], "peer").self
	}
	_, err := ring.Write(t.Context(), self.rings.config.Bucket, ring.Stored{}, ringtest.NewRing(t, members))
	if err = errors.Join(err, self.rings.Refresh(t.Context())); err != nil {
		t.Fatal(err)
	}
	self.localFault = errors.New("injected local fault")
	self.server.SetSuspended(true)
	var detector connectivityDetector
	for range blockedCheckCount {
		self.checkConnectivity(t.Context(), &detector)
	}
	if fault := self.fault.Load(); fault != nil {
		t.Fatalf("expected no connectivity fault during a local fault, actual %v", *fault)
	}
	self.localFault = nil
	waittest.WaitUntil(t, time.Minute, "the refused probes are a fault without a local one", func() bool {
		return self.checkConnectivity(t.Context(), &detector) && self.fault.Load() != nil
	})
}

func TestPeerWithoutOutboundRPCDoesNotKeepANodeUnready(t *testing.T) {
	members := ringtest.NewNodes(3)
	self, healthy, blocked := startProbedNode(t, members[0], "self"), startProbedNode(t, members[1], "healthy"), startProbedNode(t, members[2], "blocked")
	blocked.client.Close()
	peers := []ring.Node{healthy.self, blocked.self}
	if self.checkReachedByPeers(t.Context(), peers) == nil {
		t.Error("expected the failure of a peer that knows of no fault to count")
	}
	blocked.fault.Store(&errNoOutboundRPC)
	if err := self.checkReachedByPeers(t.Context(), peers); err != nil {
		t.Errorf("expected the node to be ready, actual %v", err)
	}
	if blocked.GetFault() == nil {
		t.Error("expected the blocked peer to count as dead")
	}
}
