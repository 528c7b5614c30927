package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/api"
	"ringlog/internal/audit"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/clock"
	"ringlog/internal/clock/peerclock"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/oidcauth"
	"ringlog/internal/peer"
	"ringlog/internal/query"
	"ringlog/internal/query/admission"
	"ringlog/internal/query/control"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/forward"
	"ringlog/internal/query/placement"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/recent"
	"ringlog/internal/query/tail"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/ring/keyring"
	"ringlog/internal/ring/membership"
	"ringlog/internal/ruler"
	"ringlog/internal/sched"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/erasure"
	"ringlog/internal/storage/table"
	"ringlog/internal/tenant"
	"ringlog/internal/tenant/propagation"
	"ringlog/internal/transport"
	"ringlog/internal/usage"
	"ringlog/internal/version"
	"ringlog/internal/write/distributor"
	"ringlog/internal/write/firstarrival"
	"ringlog/internal/write/ingester"
)

// services are the parts of a node. Every node has all of them except the ingester, because every node serves every
// endpoint; its roles decide which work the ring assigns to it.
type services struct {
	identity    ring.Node
	cluster     identity.Identity
	startToken  string
	readiness   readiness
	logger      *slog.Logger
	memoryLimit int64
	bucketURL   string
	// stopNode begins the shutdown.
	stopNode context.CancelCauseFunc
	// stoppedNotices is ring.Registration.StoppedNotices.
	stoppedNotices map[model.PartitionID]model.IDSet

	scheduler *sched.Scheduler
	memory    *memory.Manager

	clock    *clock.Clock
	bucket   *bucket.Client
	tenants  *tenant.Store
	disk     *ingester.Disk // Nil without the ingester role.
	keyring  *keyring.Keyring
	versions *version.Gate
	server   *transport.Server
	client   *transport.Client
	peers    *peer.Nodes

	rings        *membership.Service
	connectivity *membership.Connectivity
	peerClocks   *peerclock.Reader
	loadMonitor  *peer.Monitor
	ingester     *ingester.Ingester // Nil without the ingester role.
	propagation  *propagation.Service
	catalog      *catalog.Catalog
	compactor    *compactor.Compactor
	selector     *placement.Selector
	tables       *table.Service
	usesSlices   func() bool
	distributor  *distributor.Distributor
	diskCache    *diskcache.Cache // Nil if its directory cannot be created.
	recent       *recent.Service
	querier      *query.Services
	erasure      *erasure.Service
	gate         *admission.Gate
	forwarding   *forward.Service
	usage        *usage.Service
	ruler        *ruler.Ruler
	committer    *tenant.Committer
	queries      *control.Registry
	audit        *audit.Log
	oidc         *oidcauth.Verifier

	firstArrivals *firstarrival.Store
}

// runServices starts the services unless startCtx ends first, and runs them until ctx ends or one fails. The order matters: the
// disk's start token goes into the registration, and the ring is read after the registration and before any request is served (T5).
func (n *node) runServices(startCtx, ctx context.Context) (err error) {
	s := &services{identity: n.identity, startToken: rand.Text(), logger: n.config.Logger, memoryLimit: n.config.MemoryLimit, stopNode: n.stop}
	s.clock = n.newClock(s)
	s.scheduler = sched.New(sched.GetCoreCount())
	s.scheduler.RegisterMetrics(n.registry)
	s.memory = n.memory
	s.memory.RegisterMetrics(n.registry)
	defer s.close()
	if err := n.openResources(startCtx, s); err != nil {
		return err
	}
	// Another start of the same ID probes this process from the moment of its registration. s.close stops the server.
	membership.ServeProbes(s.server, s.startToken, func() bool { return n.lifetime.Err() != nil })
	s.server.SetExclusiveMethod(&transport.MethodProbe)
	go s.server.Run(ctx) //nolint:errcheck // It returns nil.
	if err := n.retryStartStep(startCtx, "compare the bucket with that of running nodes", s.checkPeersShareBucket); err != nil {
		return err
	}
	defer func() {
		if n.runningServices.Load() == nil {
			s.restoreStop(ctx)
		}
	}()
	registration, err := n.register(startCtx, s)
	if err != nil {
		return err
	}
	s.identity.Generation, s.stoppedNotices = registration.Generation, registration.StoppedNotices
	if err := n.retryStartStep(startCtx, "check that the cluster has not moved", s.checkNotMoved); err != nil {
		return err
	}
	if err := n.retryStartStep(startCtx, "check the cluster version", s.confirmStart); err != nil {
		return err
	}
	if err := n.recordSettings(startCtx, s); err != nil {
		return err
	}
	if err := n.buildServices(s, registration); err != nil {
		return err
	}
	modules := s.listModules()
	for _, feature := range modules {
		if feature.RegisterMethods != nil {
			feature.RegisterMethods(s.server)
		}
	}
	if err := n.retryStartStep(startCtx, "read the ring", s.rings.Refresh); err != nil {
		return err
	}
	if s.ingester != nil && s.ingester.GetError() != nil {
		return s.ingester.GetError()
	}

	s.server.SetExclusiveMethod(nil)
	group, ctx := errgroup.WithContext(ctx)
	for _, feature := range modules {
		if feature.Run != nil {
			group.Go(func() error { return feature.Run(ctx) })
		}
	}
	n.runningServices.Store(s)
	n.finishStart()
	access := n.access
	access.VerifyToken = s.verifyToken
	access.EnsureCurrentSettings = s.propagation.EnsureCurrent
	access.CheckTokensConfirmed = s.tenants.CheckTokensConfirmed
	access.CheckTenantActive, access.GetLifecycle = s.tenants.CheckActive, s.tenants.GetLifecycle
	access.CheckOwnerUnchangedSince = s.tenants.CheckOwnerUnchangedSince
	access.GetClusterMode = s.tenants.GetAuthMode
	n.setHandler(api.NewHandler(api.Config{
		Access: access, Node: s, Rings: s.rings, Membership: s.rings, Tenants: s.tenants, Distributor: s.distributor, Querier: s.querier,
		Tails:     tail.New(tail.Config{Querier: s.querier, MemoryBytes: s.memoryLimit / tailDivisor, Memory: s.memory, Scheduler: s.scheduler, Registerer: n.registry}),
		Scheduler: s.scheduler, Memory: s.memory, QueryTimeout: cmp.Or(n.config.QueryTimeout, plan.DefaultTimeout),
		DefaultDeletionDelay: n.config.DeletionDelay, Clock: s.clock, Forwarding: s.forwarding, Logger: s.logger, Registry: n.registry,
		Modules: modules, ConfirmSettings: s.propagation.ConfirmChanges, Committer: s.committer, Queries: s.queries, Audit: s.audit,
		FirstClusterID: s.cluster.FirstID, Versions: s.versions, OIDC: s.oidc,
	}))
	return group.Wait()
}

// openResources opens the local files first, so that a mistake in them is reported while the bucket is unreachable.
func (n *node) openResources(ctx context.Context, s *services) (err error) {
	config := n.config
	s.bucketURL = config.BucketURL
	if err := n.checkDirectoryVersion(); err != nil {
		return err
	}
	if s.bucket, err = bucket.Open(bucket.Config{URL: config.BucketURL, CredentialsFile: config.BucketCredentialsFile, Now: s.clock.Now, Registerer: n.registry}); err != nil {
		return err
	}
	if s.tenants, err = tenant.NewStore(tenant.Config{
		NodeID: s.identity.ID, ReadRingVersion: s.readRingVersion,
		FilePath: config.LimitsFile, Bucket: s.bucket, Logger: s.logger, Registerer: n.registry, AddUnreservedBytes: s.memory.AddUnreservedBytes,
		// Store.Start precedes s.catalog.
		ReadExpiries: catalog.NewStore(catalog.Config{Bucket: s.bucket, CacheBytes: 1 << 10}).ReadExpiries, GetTime: s.clock.Now,
	}); err != nil {
		return err
	}
	if config.Roles.Has(ring.RoleIngester) {
		if s.disk, err = n.openDisk(ctx, s); err != nil {
			return err
		}
		s.startToken = s.disk.StartToken()
	}
	if err := n.retryStartStep(ctx, "check the node ID", func(ctx context.Context) error { return n.checkIDConflicts(ctx, s) }); err != nil {
		return err
	}
	if err := n.retryStartStep(ctx, "verify conditional PUT", s.bucket.Verify); err != nil {
		return err
	}
	if err := n.retryStartStep(ctx, "load the cluster's identity", s.loadClusterIdentity); err != nil {
		return err
	}
	if err := n.retryStartStep(ctx, "compare the data directory with the bucket", func(ctx context.Context) error { return n.checkDirectoryBucket(ctx, s) }); err != nil {
		return err
	}
	if err := n.retryStartStep(ctx, "migrate the cluster", s.migrateCluster); err != nil {
		return err
	}
	if err := n.loadSettings(ctx, s); err != nil {
		return err
	}
	if err := n.openRPC(s); err != nil {
		return err
	}
	s.peers = peer.NewNodes(s.client.IsHealthy)
	return nil
}

func (n *node) buildServices(s *services, registration ring.Registration) (err error) {
	catalogBytes := s.memoryLimit / catalogDivisor
	s.memory.AddUnreservedBytes(catalogBytes)
	controllerConfig := n.config.Controller
	controllerConfig.GetTimeOfDay = s.getTimeOfDay
	controllerConfig.ClusterID = s.cluster.ID
	s.rings = membership.New(membership.Config{
		Bucket: s.bucket, Node: s.identity, Client: s.client, GetStatuses: s.getReplicaStatuses, Clock: s.clock,
		CheckFault: s.checkRingFault, MinRingVersion: registration.RingVersion, HasRetiredData: s.hasRetiredData, Publish: s.publishForController,
		IsBlockedPeer: func(id model.NodeID) bool { return s.connectivity.IsBlockedPeer(id) },
		IsStopping:    func() bool { return n.lifetime.Err() != nil },
		CheckNotMoved: s.cluster.CheckNotMoved, Versions: s.versions, DataDirectory: n.config.DataDirectory,
		RestoreRegistration: func(ctx context.Context) error {
			return ring.RestoreRegistration(ctx, s.bucket, s.getStart(), registration)
		},
		GetBaselines: s.getBaselines, MeasureHealth: s.measureHealth, Controller: controllerConfig, Logger: s.logger, Registerer: n.registry,
	})
	n.followClusterVersion(s)
	s.rings.Subscribe(s.keyring.SetRing)
	s.connectivity = membership.NewConnectivity(s.rings, s.startToken, s.checkLocalFault)
	s.peerClocks = peerclock.NewReader(s.server, s.client, s.clock)
	s.loadMonitor = n.newLoadMonitor(s)
	environment := catalog.NewSystemEnvironment()
	environment.Now = s.clock.Now
	s.diskCache = n.openDiskCache()
	s.recent = s.newRecentService()
	s.catalog = catalog.New(catalog.Config{
		Environment: &environment, Bucket: s.bucket, CacheBytes: catalogBytes, GetSettingsVersion: s.tenants.GetVersion,
		RaiseMark: s.rings.AdvanceRingVersion, Peers: s.recent, ListRingPartitions: ring.NewPartitionLister(s.bucket),
		IsFeatureActive: s.versions.IsActive, EndpointCount: s.bucket.CountEndpoints(),
	})
	s.usage = s.newUsageService(n.config.DataDirectory)
	s.compactor = n.newCompactor(s)
	s.selector = s.newSelector()
	s.tables = n.newTables(s)
	s.usesSlices = func() bool { return s.versions.IsActive(table.Feature) }
	s.propagation = propagation.New(propagation.Config{
		Self: s.identity.GetPeer(), Generation: registration.Generation, Settings: s.tenants.Registry, Rings: s.rings,
		GetRequired: s.getRequiredReplicas, FenceBySurvivors: s.rings.FenceBySurvivors, Versions: s.versions, Registerer: n.registry,
	}, s.client)
	replicas := quorum.NewClient(s.client, s.rings)
	replicas.OmitsThirdCopy, replicas.Zone = n.config.OmitsThirdCopy, n.config.Zone
	replicas.IsSlow = func(node model.Peer) bool { return s.peers.GetCondition(node) >= peer.Avoided }
	s.firstArrivals = firstarrival.New(firstarrival.Config{
		Bucket: s.bucket, ReadRetention: s.tenants.ReadRetention, ConfirmTime: s.clock.ConfirmTime,
	})
	s.distributor = distributor.New(distributor.Config{
		IsSlow: func() bool { return s.loadMonitor.CheckOutlier() != nil || s.loadMonitor.CheckCongestion() != nil },
		NodeID: s.identity.ID, Rings: s.rings, Server: s.server, Client: s.client, Appender: replicas,
		GetLimits: s.tenants.GetLimits, GetRejectingDeletions: s.tenants.GetRejectingDeletions, GetExpiryDeletions: s.tenants.GetExpiryDeletions,
		ResolveArrival:      s.firstArrivals.ResolveArrival,
		CheckOwnerUnchanged: s.tenants.CheckOwnerUnchanged, Settings: s.propagation, CountRefusedBytes: s.usage.CountRefusedBytes,
		Clock: s.clock, Peers: s.peers, Scheduler: s.scheduler, Memory: s.memory, Registerer: n.registry,
		CountRuleEffects: s.usage.CountRuleEffects, GetRedactionSecret: s.tenants.GetRedactionSecret, DailyStore: s.usage,
		AlignsAppends:           !n.config.AppendsPromptly,
		PartitionBytesPerSecond: cmp.Or(n.config.Controller.PartitionBytesPerSecond, controller.DefaultPartitionBytesPerSecond),
	})
	if s.disk != nil {
		storage := ingesterStorage{s.compactor, s}
		if s.ingester, err = ingester.New(ingester.Config{
			NodeID: s.identity.ID, RPCName: s.cluster.GetRPCName(), Disk: s.disk, Registration: registration, Server: s.server, Client: s.client,
			Rings: s.rings, Storage: storage, Memory: s.memory, IndexBytes: s.memoryLimit / recordIndexDivisor, DiskBytes: n.config.DiskLimit,
			PrepareRetiredRecords: s.prepareRetiredRecords, PackStorage: s.compactor, GetCacheBytes: s.diskCache.GetUsedBytes, Scheduler: s.scheduler,
			Membership: ingester.Membership{
				ReadHolder: s.rings.ReadHolder, ReportPossibleLoss: s.rings.ReportPossibleLoss, GetTimeOfDay: s.getTimeOfDay,
				WritePosition: s.writePosition, AdvanceRingVersion: s.rings.AdvanceRingVersion,
			},
			IsOutlier:      func() bool { return s.loadMonitor.CheckOutlier() != nil },
			UsesSlices:     s.usesSlices,
			CheckNodeFault: s.checkLocalFault, IsBusy: s.loadMonitor.IsBusy, Policy: n.config.Policy, Logger: s.logger, Registerer: n.registry,
		}); err != nil {
			return err
		}
		s.recent.Replicas = s.ingester
	}
	s.querier = n.newQuerier(s, replicas)
	s.querier.GetClockLag = s.getClockLag
	s.erasure = n.newErasure(s)
	s.ruler = n.newRuler(s)
	s.committer, s.audit = s.newCommitter(), s.newAuditLog()
	s.oidc = oidcauth.New(n.config.OIDC, oidcauth.Dependencies{
		GetTime: s.clock.Now, GetOwnershipStart: s.tenants.GetOwnershipStart, Logger: s.logger, Registerer: n.registry,
	})
	s.queries = &control.Registry{NodeID: s.identity.ID, GetLimits: s.tenants.GetLimits, Logger: s.logger, SlowThreshold: n.config.SlowQueryThreshold}
	s.gate = admission.NewGate(func(tenantID string) int { return s.divideQueryLimit(tenantID).OwnerLimit }, n.registry)
	s.forwarding = n.newForwarding(s)
	return nil
}

// close releases whatever was opened.
func (s *services) close() {
	if s.server != nil {
		s.client.Close()
		s.server.Close()
	}
	if s.disk != nil {
		s.disk.Close()
	}
}

// getReplicaStatuses reports a replica as ready only once it can vote on the settings. Otherwise the controller could fence
// the last partitions with such votes, and every request would need the bucket.
func (s *services) getReplicaStatuses() []ring.ReplicaStatus {
	if s.ingester == nil {
		return nil
	}
	statuses := s.ingester.GetStatuses()
	for index, replica := range statuses {
		statuses[index].Ready = replica.Ready && s.propagation.IsVerified(replica.Partition)
	}
	return statuses
}

func (s *services) getBaselines() controller.Baselines {
	return controller.Baselines{Default: s.tenants.GetDefaultLimits().BaselineBytesPerSecond, Tenants: s.tenants.ListBaselines()}
}

func (s *services) getRetention(tenantID string) time.Duration {
	return s.tenants.GetLimits(tenantID).Retention
}
