package node

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
	"ringlog/internal/version"
	"ringlog/internal/wait"
	"ringlog/internal/write/admission"
)

// loadProbeTimeout is the time after which the transport closes a silent connection.
const loadProbeTimeout = 4 * time.Second

func (n *node) newLoadMonitor(s *services) *peer.Monitor {
	self := s.server.GetPeer()
	monitor := peer.NewMonitor(peer.MonitorConfig{
		Self: self, Table: s.peers, ReadUsage: s.scheduler.ReadUsage, MeasureSpeed: s.scheduler.MeasureSpeed,
		ReadCPUTimes: peer.ReadCPUTimes,
		GetSyncTime: func() time.Duration {
			if s.ingester == nil {
				return 0
			}
			return s.ingester.GetMinSyncTime()
		},
		IsReady:       func() bool { return s.checkReadinessIgnoringSpeed() == nil },
		ListNeighbors: func() []model.Peer { return listNeighbors(s.rings.Current(), self.ID) },
		ListNodes:     s.listServingPeers,
		GetRing:       s.rings.Current,
		SendProbe:     s.sendLoadProbe,
		RequestSpeed:  s.requestSpeed,
		SendClaims:    s.sendClaims,
		CanSendClaims: func() bool { return s.versions.IsActive(speedFeature) },
		PublishReport: s.server.SetLoadReport, Logger: s.logger,
	})
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("ringlog_saturation_ratio",
		"Fraction of the CPU slots that pushes, flushes, slices and searches have recently needed.",
		monitor.GetMeanSaturation)
	addGauge("ringlog_cpu_steal_ratio",
		"Fraction of the machine's demanded CPU time that its host has recently withheld.", monitor.GetStealRatio)
	addGauge("ringlog_slow_nodes", "Nodes of the cluster that are unready because they are slow.",
		func() float64 { return float64(monitor.CountOutliers()) })
	addGauge("ringlog_neighbor_round_trip_seconds",
		"Median time in which the other replicas of this node's partitions answer a probe.",
		func() float64 { return s.peers.GetOwnRoundTrip().Seconds() })
	promauto.With(n.registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "ringlog_congestions_total",
		Help: "Times that this node has become unready for a few seconds, because its packets waited in queues.",
	}, func() float64 { return float64(monitor.CountCongestions()) })
	return monitor
}

func (s *services) sendLoadProbe(target model.Peer, done func(error)) {
	method := transport.Method{ID: transport.MethodProbeLoad.ID, Class: s.client.SelectProbeClass(target)}
	s.client.Send(target, method, loadProbeTimeout, func(_ []byte, err error) { done(err) })
}

var speedFeature = version.Feature{Name: "exchanging the speeds of nodes", Version: 3}

func (s *services) requestSpeed(target model.Peer, done func(speed float64)) {
	if !s.versions.IsActive(speedFeature) {
		return
	}
	request, _ := transport.Marshal(struct{}{}) // An empty struct always has an encoding.
	s.client.Send(target, transport.MethodMeasureSpeed, loadProbeTimeout, func(response []byte, err error) {
		var speed float64
		if err == nil && transport.Unmarshal(response, &speed) == nil {
			done(speed)
		}
	}, request)
}

func (s *services) sendClaims(target model.Peer, claims []peer.Claim) {
	request, _ := transport.Marshal(claims) // Strings and numbers always have an encoding.
	s.client.Send(target, transport.MethodMergeClaims, loadProbeTimeout, func([]byte, error) {}, request)
}

func (s *services) listServingPeers() (peers []model.Peer) {
	if current := s.rings.Current(); current != nil {
		for _, node := range current.GetServingNodes() {
			peers = append(peers, node.GetPeer())
		}
	}
	return peers
}

func (s *services) runLoadMonitor(ctx context.Context) error {
	s.client.SetLoadObserver(s.peers.RecordLoad)
	return s.loadMonitor.Run(ctx)
}

// updateBackpressure tells the distributor how busy the node is, and how far its replicas are behind, until ctx ends.
func (s *services) updateBackpressure(ctx context.Context) error {
	for s.ingester != nil && wait.Sleep(ctx, admission.UpdateInterval) {
		saturation, searchShare := s.loadMonitor.GetSaturation()
		s.distributor.UpdateBackpressure(admission.Load{
			Saturation: saturation, WriteShare: saturation - searchShare,
			PeerSaturation: s.loadMonitor.GetPeerSaturation(),
			DiskUsage:      s.ingester.GetDiskUsage(),
		}, s.ingester.SampleLargeBacklogs())
	}
	return nil
}

func (s *services) registerLoadProbes(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodMeasureSpeed, func(context.Context, struct{}) (float64, error) {
		return s.loadMonitor.MeasureSpeed(), nil
	})
	transport.HandleTyped(server, transport.MethodMergeClaims,
		func(_ context.Context, claims []peer.Claim) (struct{}, error) {
			s.loadMonitor.MergeClaims(claims...)
			return struct{}{}, nil
		})
	server.HandleAsync(transport.MethodProbeLoad, func(_ []byte, reply func([]byte, error)) { reply(nil, nil) })
}

// listNeighbors returns the other replicas of the partitions of node id, or else of a few partitions that its ID selects.
func listNeighbors(current *ring.Ring, id model.NodeID) (neighbors []model.Peer) {
	if current == nil {
		return nil
	}
	partitions := current.GetNodePartitions(id)
	if len(partitions) == 0 {
		_, partitions = current.GetWriteShard(string(id))
		partitions = partitions[:min(len(partitions), ring.MinShardSize)]
	}
	for _, partition := range partitions {
		for _, replica := range partition.Replicas {
			if node, isListed := current.GetNode(replica); isListed && replica != id && !slices.Contains(neighbors, node.GetPeer()) {
				neighbors = append(neighbors, node.GetPeer())
			}
		}
	}
	return neighbors
}
