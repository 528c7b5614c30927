package table

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// Feature gates all RPC methods of this package.
var Feature = version.Feature{Name: "the tables of recent entries", Version: 3}

const (
	// DefaultHorizon is the default of Config.Horizon. It covers the retries of log shippers.
	DefaultHorizon = 6 * time.Minute
	// MaintenanceInterval is the time between two calls of Maintain.
	MaintenanceInterval = time.Second
	// idleTimeout is how long a node keeps the state of a tenant without a request.
	idleTimeout = time.Minute
	// maxRangeCount bounds Range.Count.
	maxRangeCount = 1024
)

// Cluster connects a Service to those of the other nodes. Nodes need not agree on its results.
type Cluster interface {
	// GetOwner returns the node that commits the tenant's slices.
	GetOwner(tenant string) model.NodeID
	// ChooseTableNodes returns the successors of layout.Nodes and layout.Next, which are empty at first. The first result has at least
	// one node. isLoaded is parallel to next. It must not call the Service.
	ChooseTableNodes(tenant string, nodes, next []model.NodeID, isLoaded []bool) (_, _ []model.NodeID)
	// ListWorkers returns, for each of placementKeys, the reachable node that most likely caches the objects with that key.
	ListWorkers(tenant string, placementKeys []uint64) []model.NodeID
	IsReachable(node model.NodeID) bool
	// Call runs a handler of ListHandlers at most once on node, which may be this one.
	Call(ctx context.Context, node model.NodeID, method transport.Method, request []byte) ([]byte, error)
}

// Config configures a Service. DiskCache, Scheduler, Memory and Registerer may be nil.
type Config struct {
	NodeID  model.NodeID
	Store   *catalog.Store
	Cluster Cluster
	// CommitChange commits the slices in change, and adds to it what does not depend on their validation.
	CommitChange func(ctx context.Context, transaction *catalog.Transaction, change catalog.Change) error
	// ReservationTimeout is how long a slice keeps its records from other slices after its last renewal.
	ReservationTimeout time.Duration
	// MaxBytes bounds the tables of this node together.
	MaxBytes int64
	// Horizon is how far a table reaches back from the newest committed timestamp that has passed.
	Horizon    time.Duration
	DiskCache  *diskcache.Cache
	Scheduler  *sched.Scheduler
	Memory     *memory.Manager
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service runs the tables of one node, and calls those of the others. It is safe for concurrent use.
type Service struct {
	config      Config
	environment catalog.Environment
	metrics     serviceMetrics
	// decodeSlots bounds the objects whose rows this node decodes at once.
	decodeSlots *semaphore.Weighted
	// lifetime ends with Run. It ends the loads that outlast their requests, for which a stopping server would wait.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// mutex guards the remaining fields, and is never held during a wait.
	mutex   sync.Mutex
	tables  map[tableKey]*servedTable
	tenants map[string]*tenantState
	// reportedBytes is what config.Memory knows of the tables.
	reportedBytes int64
}

type tableKey struct {
	_      struct{} `cbor:",toarray"`
	Tenant string
	Range  Range
}

// servedTable is a table on this node.
type servedTable struct {
	*Table
	key tableKey
	// loadLock lets one request load what all requests of a new table lack.
	loadLock *semaphore.Weighted
	// lastUse is guarded by Service.mutex.
	lastUse time.Time
}

// New returns a Service. It starts no goroutine.
func New(config Config) *Service {
	config.Horizon = cmp.Or(config.Horizon, DefaultHorizon)
	config.ReservationTimeout = cmp.Or(config.ReservationTimeout, DefaultReservationTimeout)
	environment := config.Store.Environment()
	lifetime, endLifetime := context.WithCancel(context.Background())
	return &Service{
		lifetime: lifetime, endLifetime: endLifetime,
		config: config, environment: environment, metrics: newServiceMetrics(config.Registerer),
		decodeSlots: environment.NewSemaphore(maxConcurrentDecodes),
		tables:      map[tableKey]*servedTable{}, tenants: map[string]*tenantState{},
	}
}

// ListHandlers returns the handler of each RPC method.
func (s *Service) ListHandlers() map[transport.Method]Handler {
	return map[transport.Method]Handler{
		transport.MethodClaimRows:      newTableHandler(s, s.serveClaim),
		transport.MethodRenewClaims:    newTableHandler(s, s.serveRenewal),
		transport.MethodAddObjectRows:  newTableHandler(s, s.serveUpload),
		transport.MethodValidateSlices: newTableHandler(s, s.serveValidation),
		transport.MethodBeginCount:     newTableHandler(s, s.serveCountBegin),
		transport.MethodAddCountRows:   newTableHandler(s, s.serveCountRows),
		transport.MethodEndCount:       newTableHandler(s, s.serveCountEnd),
		transport.MethodGetObjectRows:  newHandler(s.serveObjectRows),
		transport.MethodRestoreClaim:   newTableHandler(s, s.serveRestoration),
		transport.MethodReserveRecords: newHandler(s.serveReservation),
		transport.MethodCommitSlice:    newHandler(s.serveCommit),
	}
}

// RegisterMethods implements module.Module.
func (s *Service) RegisterMethods(server *transport.Server) {
	for method, handle := range s.ListHandlers() {
		server.Handle(method, handle)
	}
}

// Run calls Maintain, and keeps the standby tables loaded, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var preloads sync.WaitGroup
	defer preloads.Wait()
	context.AfterFunc(ctx, s.endLifetime)
	preloads.Go(func() {
		for s.environment.Sleep(ctx, preloadInterval) == nil {
			s.PreloadTables(ctx)
		}
	})
	for s.environment.Sleep(ctx, MaintenanceInterval) == nil {
		s.Maintain(ctx)
	}
	return nil
}

// Maintain removes what has expired, and renews the reservations and claims of this node's slices.
func (s *Service) Maintain(ctx context.Context) {
	now := s.environment.MonotonicNow()
	s.mutex.Lock()
	maps.DeleteFunc(s.tables, func(_ tableKey, t *servedTable) bool { return now.Sub(t.lastUse) >= idleTimeout })
	maps.DeleteFunc(s.tenants, func(_ string, state *tenantState) bool {
		state.removeEndedReservations(now)
		return now.Sub(state.lastUse) >= idleTimeout && len(state.openSlices)+len(state.queue) == 0 && !state.isCommitting
	})
	tables := slices.Collect(maps.Values(s.tables))
	s.mutex.Unlock()
	for _, t := range tables {
		t.removeExpired(now)
	}
	s.limitMemory()
	s.renewSlices(ctx)
}

func (s *Service) ensureTable(key tableKey) (*servedTable, error) {
	if digests := key.Range; digests.Index < 0 || digests.Index >= digests.Count || digests.Count > maxRangeCount {
		return nil, status.Errorf(status.InvalidArgument, "range %d of %d is invalid", digests.Index, digests.Count)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.tables[key]
	if t == nil {
		t = &servedTable{Table: newTable(s.environment.Random()), key: key, loadLock: s.environment.NewSemaphore(1)}
		s.tables[key] = t
	}
	t.lastUse = s.environment.MonotonicNow()
	return t, nil
}

// limitMemory shrinks the largest table until all fit in Config.MaxBytes, so that no tenant shortens the horizon of a
// smaller one. It does not evict future seconds, which would leave the tenant without a table until they have passed.
func (s *Service) limitMemory() {
	for largest := s.findOversizedTable(); largest != nil; largest = s.findOversizedTable() {
		if largest.evictOldestSecond(s.environment.Now().Unix()) || largest.removeCounts() {
			s.metrics.evictions.Inc()
			continue
		}
		s.mutex.Lock()
		delete(s.tables, largest.key)
		s.mutex.Unlock()
	}
}

// findOversizedTable reports the size of the tables, and returns the largest one if they exceed Config.MaxBytes.
func (s *Service) findOversizedTable() (largest *servedTable) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var totalBytes, largestBytes int64
	now := s.environment.MonotonicNow()
	for _, t := range s.tables {
		size := t.byteCount.Load()
		if totalBytes += size; now.Sub(t.lastUse) >= currentRootTimeout {
			size += s.config.MaxBytes // A table that has been handed over shrinks before those in use.
		}
		// The multiplier breaks a tie, which a simulation must not leave to the order of a map.
		if largest == nil || size > largestBytes || size == largestBytes && t.multiplier > largest.multiplier {
			largest, largestBytes = t, size
		}
	}
	// Each report resizes the node's cache, so small changes wait.
	if change := totalBytes - s.reportedBytes; max(change, -change) > s.reportedBytes/64 {
		s.config.Memory.AddUnreservedBytes(change)
		s.metrics.tableBytes.Set(float64(totalBytes))
		s.reportedBytes = totalBytes
	}
	if totalBytes <= s.config.MaxBytes {
		return nil
	}
	return largest
}

// runInSlot runs a short computation for tenant. A slice or a count waits for it, so it precedes the tenant's other work.
func (s *Service) runInSlot(ctx context.Context, class sched.Class, tenant string, compute func() error) error {
	return s.config.Scheduler.Run(ctx, sched.Request{Class: class, Tenant: tenant, Priority: -1}, func(func() error) error { return compute() })
}

// runWithRows calls compute until t has the rows that it needs. It takes no CPU slot: the whole tenant waits for the slowest
// table, and all tables together need about 1% of the CPU time of a burst.
func (s *Service) runWithRows(ctx context.Context, t *servedTable, compute func() error) error {
	for hasLock := false; ; {
		err := compute()
		missing, isMissing := errors.AsType[*missingRowsError](err)
		switch {
		case !isMissing:
			return err
		case hasLock:
			err = s.loadRows(ctx, t, missing.objects)
		default:
			// The previous holder has probably loaded the same objects, so compute is called again first.
			if err = t.loadLock.Acquire(ctx, 1); err == nil {
				defer t.loadLock.Release(1)
				hasLock = true
			}
		}
		if err != nil {
			return err
		}
	}
}

func (s *Service) serveClaim(ctx context.Context, t *servedTable, request *claimRequest) (kinds []Kind, err error) {
	claimRows := func() (err error) {
		kinds, err = t.claimRows(request, s.environment.MonotonicNow())
		return err
	}
	if err = s.runWithRows(ctx, t, claimRows); errors.Is(err, errUnknownRoot) {
		if err = s.readCurrentRoot(ctx, t); err == nil {
			err = s.runWithRows(ctx, t, claimRows)
		}
	}
	return kinds, err
}

// readCurrentRoot gives t a root for claims, unless another request has done so meanwhile.
func (s *Service) readCurrentRoot(ctx context.Context, t *servedTable) error {
	if err := t.loadLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.loadLock.Release(1)
	t.mutex.RLock()
	hasRoot := t.hasCurrentRoot(s.environment.MonotonicNow())
	t.mutex.RUnlock()
	if hasRoot {
		return nil
	}
	manifest, err := s.config.Store.ReadManifest(ctx, t.key.Tenant)
	if err != nil {
		return err
	}
	listed, err := listRoot(ctx, manifest, s.environment.Now(), s.config.Horizon)
	if err != nil {
		return err
	}
	return t.addRoot(listed, s.environment.MonotonicNow())
}

func (s *Service) serveRenewal(_ context.Context, t *servedTable, sliceIDs *[]uint64) ([]uint64, error) {
	return t.renewClaims(*sliceIDs, s.environment.MonotonicNow()), nil
}

func (s *Service) serveRestoration(_ context.Context, t *servedTable, request *claimRequest) (struct{}, error) {
	t.restoreClaim(request, s.environment.MonotonicNow())
	return struct{}{}, nil
}

func (s *Service) serveUpload(_ context.Context, t *servedTable, request *uploadRequest) (struct{}, error) {
	t.addUploadedRows(request, s.environment.MonotonicNow())
	return struct{}{}, nil
}

// validationRequest without slices only announces its root.
type validationRequest struct {
	Root   rootName       `cbor:"1,keyasint"`
	Slices []sliceObjects `cbor:"2,keyasint,omitempty"`
}

func (s *Service) serveValidation(ctx context.Context, t *servedTable, request *validationRequest) (findings []finding, err error) {
	err = s.runWithRows(ctx, t, func() (err error) {
		findings, err = t.validateSlices(request.Root, request.Slices, s.environment.MonotonicNow())
		return err
	})
	return findings, err
}

type countBeginRequest struct {
	Root    rootName    `cbor:"1,keyasint"`
	Seconds secondRange `cbor:"2,keyasint"`
}

func (s *Service) serveCountBegin(ctx context.Context, t *servedTable, request *countBeginRequest) (state countState, err error) {
	err = s.runWithRows(ctx, t, func() (err error) {
		state, err = t.beginCount(s.environment.Random(), request.Root, request.Seconds, s.environment.MonotonicNow())
		return err
	})
	return state, err
}

func (s *Service) serveCountRows(ctx context.Context, t *servedTable, request *countRequest) (kinds []Kind, err error) {
	err = s.runInSlot(ctx, sched.Search, t.key.Tenant, func() (err error) {
		kinds, err = t.addCountRows(request, s.config.MaxBytes/4)
		return err
	})
	return kinds, err
}

func (s *Service) serveCountEnd(_ context.Context, t *servedTable, id *uint64) (struct{}, error) {
	t.endCount(*id)
	return struct{}{}, nil
}
