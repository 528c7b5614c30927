package distributor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/clock"
	"ringlog/internal/ingestrules"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
	"ringlog/internal/write/admission"
	"ringlog/internal/write/dailylimit"
)

const (
	// pushTimeout bounds a push, not counting the time that the client takes to send it. A client whose own timeout comes first gets no
	// Retry-After, and may resend while its push still runs.
	pushTimeout = 4 * time.Second
	// A push that decodes to many megabytes gets timeoutPerByte, up to maxPushTimeout. Agents give up after 10 s.
	timeoutPerByte = 500 * time.Nanosecond
	maxPushTimeout = 7500 * time.Millisecond
)

// Appender writes a record to a quorum of a partition. It is implemented by *quorum.Client.
type Appender interface {
	Append(ctx context.Context, r *ring.Ring, p ring.Partition, record quorum.Record) error
}

// Settings is a node's copy of the tenants' settings. It is implemented by *propagation.Service.
type Settings interface {
	GetVersion() uint64
	EnsureCurrent(ctx context.Context) error
}

// Config configures a Distributor.
type Config struct {
	// CountRefusedBytes, unless it is nil, gets the bytes that are refused for their rate or their content.
	CountRefusedBytes func(tenant string, byteCount int64)
	// CountRuleEffects, unless it is nil, gets the effects of the ingestion rules on each stored push.
	CountRuleEffects func(tenant string, effects map[string]ingestrules.Effect)
	// GetRedactionSecret, unless it is nil, is that of tenant.Registry.
	GetRedactionSecret func() string
	// DailyStore may be nil.
	DailyStore dailylimit.Store

	NodeID    model.NodeID
	Rings     ring.Provider
	Server    *transport.Server
	Client    *transport.Client
	Peers     *peer.Nodes
	Appender  Appender
	GetLimits func(tenant string) tenant.Limits
	// Settings is the source of GetLimits. It is nil if the limits never change.
	Settings Settings
	// GetRejectingDeletions and GetExpiryDeletions, unless they are nil, are those of tenant.Registry.
	GetExpiryDeletions    func(tenant string) model.Deletions
	GetRejectingDeletions func(tenant string, now time.Time) model.Deletions
	// CheckOwnerUnchanged, unless it is nil, is that of tenant.Registry.
	CheckOwnerUnchanged func(tenant string, settingsVersion uint64) error
	// ResolveArrival, unless it is nil, is that of firstarrival.Store.
	ResolveArrival func(ctx context.Context, tenant string, contentHash uint64, arrival int64) (int64, error)
	// IsSlow, unless it is nil, reports whether the node is unready as an outlier or for congestion.
	IsSlow func() bool
	// Clock defaults to clock.System.
	Clock clock.Source
	// PartitionBytesPerSecond is the raw rate of one tenant for which one partition of its shard is used.
	PartitionBytesPerSecond int64
	// AlignsAppends lets the records of concurrent pushes wait for each other; see aligner.
	AlignsAppends bool
	// Scheduler and Memory may be nil.
	Scheduler  *sched.Scheduler
	Memory     *memory.Manager
	Registerer prometheus.Registerer
}

// Distributor handles the pushes of one node. It is safe for concurrent use.
type Distributor struct {
	config  Config
	metrics metrics

	burstWindow, baselineWindow, arrivalWindow *admission.Window
	batcher                                    batcher
	backpressure                               admission.Backpressure
	aligner                                    aligner
	lossDetector                               admission.LossDetector
	// retries schedules the pushes that get errOverloaded.
	retries       admission.RetrySchedule
	runningPushes runningPushes
	// costlyRuleWindow has the pushes of tenants with an excessive ruleDebt.
	costlyRuleWindow *admission.Window
	dailyCounter     *dailylimit.Counter

	tenantsMutex sync.RWMutex
	tenants      map[string]*tenantState
	// renewals holds the tenants whose lease is due for renewal.
	renewals chan *tenantState

	relayGroups                       atomic.Pointer[relayGroups]
	partitions                        *peer.Table[ring.Partition]
	forwardLatency, appendLatency     peer.Latency
	forwardHedgeDelay, refreshTimeout time.Duration
}

// New returns a distributor, and registers its RPC methods. Every node runs one, whatever its roles.
func New(config Config) *Distributor {
	config.Clock = cmp.Or(config.Clock, clock.System)
	coreCount := int64(sched.GetCoreCount())
	d := &Distributor{
		config:            config,
		burstWindow:       admission.NewBurstWindow(minBurstWindowBytes*coreCount, burstTargetDelay),
		baselineWindow:    admission.NewWindow(minBaselineWindowBytes*coreCount, baselineTargetDelay),
		costlyRuleWindow:  admission.NewWindow(minBurstWindowBytes*coreCount, burstTargetDelay),
		arrivalWindow:     admission.NewWindow(arrivalWindowBytes, 0),
		tenants:           map[string]*tenantState{},
		renewals:          make(chan *tenantState, maxQueuedRenewals),
		forwardHedgeDelay: minForwardHedgeDelay,
		refreshTimeout:    defaultRefreshTimeout,
	}
	d.partitions = peer.NewTable(d.getReachability)
	d.metrics = newMetrics(d)
	d.dailyCounter = dailylimit.New(dailylimit.Config{
		Server: config.Server, Client: config.Client, Now: config.Clock.Now, FindCoordinator: d.findCoordinator, Store: config.DailyStore,
	})
	config.Server.HandleBorrowing(transport.MethodForwardPush, d.serveForward)
	config.Server.HandleBorrowing(transport.MethodRelayPush, d.serveRelay)
	transport.HandleTyped(config.Server, transport.MethodRenewRateLease, d.serveRenewal)
	return d
}

// Run renews leases, keeps the connections of relays open, watches for packet loss, and discards the state of idle
// tenants until ctx is canceled.
func (d *Distributor) Run(ctx context.Context) error {
	sweep := time.NewTicker(sweepInterval)
	defer sweep.Stop()
	connect := time.Tick(connectionCycle / connectionStepCount)
	sampleLoss := time.Tick(admission.UpdateInterval)
	for connectionStep := 0; ; {
		select {
		case <-connect:
			d.connectNextHops(connectionStep)
			connectionStep++
		case <-sampleLoss:
			d.updateBurstWindow()
		case state := <-d.renewals:
			d.renewLeases(state)
			wait.Sleep(ctx, renewalInterval)
		case now := <-sweep.C:
			d.removeIdleTenants(now)
		case <-ctx.Done():
			return nil
		}
	}
}

// Request is a push as an HTTP handler receives it.
type Request struct {
	Tenant         string
	Format         push.Format
	Encoding       push.Encoding
	IdempotencyKey string
	Mapping        *push.Mapping
	// ContentLength is the length of Body, or -1 if it is unknown.
	ContentLength int64
	Body          io.Reader
	// IsPrefetched is that of admission.WindowRequest.
	IsPrefetched bool
	// Batching is the result of WaitForBatch.
	Batching quorum.Batching
}

// Push stores the valid entries of request, and describes the invalid ones. If it returns no error, every valid entry
// is durable and searchable (I3). After status.Unavailable or status.Canceled, some entries may be stored; after any
// other error, none is. It may return before it has read the whole body. It applies each change of the limits that was
// confirmed before the caller's last Settings.EnsureCurrent.
func (d *Distributor) Push(ctx context.Context, request Request) (_ push.Rejection, err error) {
	if d.config.Rings.Current() == nil {
		return push.Rejection{}, status.Errorf(status.Unavailable, "this node has not joined a ring yet")
	}
	state := d.getTenant(request.Tenant)
	j := &pushJob{state: state, bodyBytes: max(request.ContentLength, 0), request: push.Request{
		Format: request.Format, Encoding: request.Encoding, KeyHash: push.HashIdempotencyKey(request.IdempotencyKey), Mapping: request.Mapping,
	}, batching: request.Batching}
	defer func() {
		d.countRefusedBytes(j, err)
		err = d.scheduleRetry(j, err)
	}()
	burst, err := d.checkRate(j)
	if err != nil {
		return push.Rejection{}, err
	}
	upload := j.newWindowRequest(burst)
	upload.IsPrefetched = request.IsPrefetched
	finishUpload, isAdmitted := d.selectWindow(j, burst).AdmitUpload(upload)
	if !isAdmitted {
		return push.Rejection{}, d.refuseOverload(j, burst, causeBaselineQueue, causeBurstQueue)
	}
	body := d.newPushBody(request)
	defer body.release()
	j.request.Body, err = body.readAll(ctx, request)
	if finishUpload(); err != nil {
		return push.Rejection{}, err
	}
	j.bodyBytes = int64(len(j.request.Body))
	// Arrival excludes the upload, so that every entry is acknowledged within maxPushTimeout of it. Live tail needs that.
	j.request.Arrival, j.request.Nonce = push.NextArrival(d.config.Clock.Now()), j.request.GenerateNonce()
	decodedBytes, _ := push.EstimateSize(&j.request) // process reports the error.
	timeout := min(max(pushTimeout, time.Duration(decodedBytes)*timeoutPerByte), maxPushTimeout)
	if body.isSmall() {
		timeout -= min(body.memoryWaitTime, smallBodyMemoryTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// This follows the arrival, by which a deletion of the tenant separates the entries of two owners.
	if j.settingsVersion, err = d.reauthorize(ctx); err != nil {
		return push.Rejection{}, err
	}
	// The limits follow the arrival too: the deletion of an expiry hides only the entries that have arrived before it.
	j.limits = d.config.GetLimits(request.Tenant)
	if body.memoryWaitTime > 0 && !body.isSmall() {
		return d.routeWithQuorumTimeout(ctx, j, burst, maxPushTimeout-body.memoryWaitTime)
	}
	return d.routeWithFirstArrival(ctx, j, burst)
}

// reauthorize returns a version of the settings in which tenant.Reauthorize has succeeded.
func (d *Distributor) reauthorize(ctx context.Context) (settingsVersion uint64, _ error) {
	for {
		settingsVersion = d.getSettingsVersion()
		if err := tenant.Reauthorize(ctx); errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
			return 0, newUnavailableError(err)
		} else if err != nil || d.getSettingsVersion() == settingsVersion {
			return settingsVersion, err
		}
	}
}

// routeWithQuorumTimeout is routeWithFirstArrival, but gives up after timeout if no partition of the tenant's shard is then reachable.
// Otherwise the push keeps the deadline of ctx: under overload, a shorter one would abort large pushes that are about to succeed.
func (d *Distributor) routeWithQuorumTimeout(ctx context.Context, j *pushJob, burst admission.Burst, timeout time.Duration) (push.Rejection, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() {
		_, shard := d.config.Rings.Current().GetWriteShard(j.state.id)
		if !slices.ContainsFunc(shard, func(partition ring.Partition) bool { return d.getReachability(partition) != peer.Unreachable }) {
			cancel(errNoQuorum)
		}
	})
	defer timer.Stop()
	rejection, err := d.routeWithFirstArrival(ctx, j, burst)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), errNoQuorum) {
		err = newUnavailableError(fmt.Errorf("write not acknowledged: %w", errNoQuorum))
	}
	return rejection, err
}

// route processes a push here or on one of the tenant's distributors.
func (d *Distributor) route(ctx context.Context, j *pushJob) (push.Rejection, error) {
	current := d.config.Rings.Current()
	if j.backlogRoute == routeElsewhere {
		return d.forwardToOtherMember(ctx, current, j)
	}
	if target, isRemote := d.selectDistributor(current, j); isRemote && j.request.CanForward(current.GetClusterVersion()) {
		return d.forward(ctx, target, j)
	}
	return d.process(ctx, j)
}

// pushJob is one push on one node.
type pushJob struct {
	state   *tenantState
	limits  tenant.Limits
	request push.Request
	// settingsVersion is the one in which the push was last authorized.
	settingsVersion uint64
	// firstArrival is the result of Config.ResolveArrival, or 0.
	firstArrival int64
	// bodyBytes is 0 while the length of the body is unknown.
	bodyBytes int64
	batching  quorum.Batching
	// isForwarded means that another node has received the push.
	isForwarded  bool
	backlogRoute backlogRoute
	// isAboveBaseline and hasCostlyRules are the tenant's state at the push's arrival.
	isAboveBaseline, hasCostlyRules bool
	// isAdmitted is set once this node may have stored entries. It has then charged admittedBytes.
	isAdmitted    bool
	admittedBytes int64
	// refusedBytes is the size of what the last attempt has refused for its rate or its content.
	refusedBytes int64
	// hasEntries is set once this node or a distributor has admitted valid entries.
	hasEntries bool
	// ruleEffects is the result of the last decoding on this node.
	ruleEffects map[string]ingestrules.Effect
}

// isPermanent reports whether code means that the push is invalid on every node and at any time.
func isPermanent(code status.Code) bool {
	return code == status.InvalidArgument || code == status.TooLarge
}

// newUnavailableError classifies cause as retryable, unless it is the client that gave up.
func newUnavailableError(cause error) error {
	if errors.Is(cause, context.Canceled) {
		return &status.Error{Code: status.Canceled, Cause: cause}
	}
	return &status.Error{Code: status.Unavailable, Cause: cause}
}
