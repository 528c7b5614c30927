package api

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/admin"
	"ringlog/internal/audit"
	"ringlog/internal/clock"
	"ringlog/internal/httpserver"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/module"
	"ringlog/internal/oidcauth"
	"ringlog/internal/query"
	"ringlog/internal/query/control"
	"ringlog/internal/query/forward"
	"ringlog/internal/query/tail"
	"ringlog/internal/receipt"
	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
	"ringlog/internal/write/distributor"
)

const (
	lokiPrefix = "/loki/api/v1"
	// requestBodyTimeout limits how long a client may take to send a body. A push earns more time; see uploadReader.
	requestBodyTimeout = time.Minute
)

// Node is what the API needs of the node as a whole.
type Node interface {
	Storage
	// CheckReadiness returns nil if the node accepts pushes and queries, and otherwise the reason why not.
	CheckReadiness() error
	// Flush returns when everything that the node held at the call is in the bucket.
	Flush(ctx context.Context) error
	// FlushCluster returns when every line that was acknowledged before the call is in the bucket.
	FlushCluster(ctx context.Context) (admin.FlushResult, error)
	// AbandonDamagedRecords drops the records of partition that no replica can read, and reports whether there were any.
	AbandonDamagedRecords(ctx context.Context, partition model.PartitionID) bool
	// Compact returns when everything that any node flushed before the call has its final form.
	Compact(ctx context.Context, deletionDelay time.Duration) error
	// ListTenantsWithData returns the tenants that have pushed a line, in no order, and the replicas that did not answer.
	ListTenantsWithData(ctx context.Context) (tenants []string, unreachableNodes []model.NodeID, err error)
}

// Membership is what the operator endpoints need of the ring. *membership.Service implements it.
type Membership interface {
	GetStatus(ctx context.Context) (membership.ClusterStatus, error)
	RemoveNode(ctx context.Context, ids ...model.NodeID) error
	DeclareLost(ctx context.Context, id model.NodeID) error
	DeclarePartitionLost(ctx context.Context, id model.PartitionID) error
}

// Config configures the handler.
type Config struct {
	Access      Access
	Node        Node
	Rings       ring.Provider
	Membership  Membership
	Tenants     *tenant.Store
	Committer   *tenant.Committer
	Tails       *tail.Service
	Querier     *query.Services
	Queries     *control.Registry
	Audit       *audit.Log
	Distributor *distributor.Distributor
	Versions    *version.Gate
	// OIDC tells the web page how to sign in. It may be nil.
	OIDC *oidcauth.Verifier
	// FirstClusterID is identity.Identity.FirstID.
	FirstClusterID string
	// ConfirmSettings is propagation.Service.ConfirmChanges.
	ConfirmSettings func(ctx context.Context) error
	// Forwarding gets the handler's queries, and runs those of its own tenants through the handler.
	Forwarding *forward.Service
	// Clock defaults to clock.System.
	Clock        clock.Source
	Scheduler    *sched.Scheduler
	Memory       *memory.Manager
	QueryTimeout time.Duration
	// DefaultDeletionDelay applies to a compaction request without the parameter deletion_delay.
	DefaultDeletionDelay time.Duration
	Logger               *slog.Logger
	// Registry receives the API's metrics, and is served on /metrics.
	Registry *prometheus.Registry
	// Modules add their endpoints.
	Modules []module.Module
}

type server struct {
	Config
	mux             *http.ServeMux
	requestDuration *prometheus.HistogramVec
	routes          []string
	bulkRequestLock *semaphore.Weighted
	refusals        refusalPacer
	// queryHandlers holds the handlers of handleQuery by forward.Query.Route.
	queryHandlers map[string]tenantHandler
}

// A handler either writes a response and returns nil, or returns an error and writes nothing.
type (
	handler       func(writer http.ResponseWriter, request *http.Request) error
	tenantHandler func(writer http.ResponseWriter, request *http.Request, tenantID string) error
)

// NewHandler returns the handler of all endpoints.
func NewHandler(config Config) http.Handler { return newServer(config).mux }

// ListRoutes returns the http.ServeMux pattern of every endpoint, so that a check of all endpoints cannot omit one.
func ListRoutes(modules ...module.Module) []string {
	return newServer(Config{Registry: prometheus.NewRegistry(), Modules: modules}).routes
}

func newServer(config Config) *server {
	config.Clock = cmp.Or(config.Clock, clock.System)
	s := &server{
		Config:          config,
		mux:             http.NewServeMux(),
		queryHandlers:   map[string]tenantHandler{},
		bulkRequestLock: semaphore.NewWeighted(1),
		requestDuration: promauto.With(config.Registry).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "ringlog_http_request_duration_seconds",
			Help:    "Duration of HTTP requests.",
			Buckets: []float64{0.005, 0.025, 0.1, 0.25, 1, 5, 30},
		}, []string{"route", "code"}),
	}
	s.registerRoutes()
	for _, feature := range config.Modules {
		if feature.RegisterRoutes != nil {
			feature.RegisterRoutes(s)
		}
	}
	if config.Forwarding != nil {
		config.Forwarding.SetExecutor(s.executeQuery)
	}
	return s
}

// handlePublic registers an endpoint that needs no token.
func (s *server) handlePublic(pattern string, serve handler) {
	s.handle(pattern, func(writer http.ResponseWriter, request *http.Request) error {
		if err := s.Access.checkSite(request, s.Access.AllowedHosts); err != nil {
			return err
		}
		return serve(writer, request)
	})
}

func (s *server) handleOperator(pattern string, serve handler, parameterNames ...string) {
	s.handle(pattern, func(writer http.ResponseWriter, request *http.Request) error {
		request, err := s.Access.authorizeRepeatably(request, func(access *Access, request *http.Request) error {
			return access.authorizeOperator(request, tenant.ScopeOperator)
		})
		if err != nil {
			return err
		}
		if err := checkAdminParameters(request, parameterNames); err != nil {
			return err
		}
		return s.auditChange(request, "", func(request *http.Request) error { return serve(writer, request) })
	})
}

// handleRead registers a path under lokiPrefix that takes its parameters from a URL query or a form.
func (s *server) handleRead(path string, serve tenantHandler) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		s.handleQuery(method+" "+lokiPrefix+path, serve)
	}
}

func (s *server) handleTenant(pattern string, scope tenant.Scope, serve tenantHandler) {
	s.handle(pattern, s.requireTenant(scope, serve))
}

func (s *server) requireTenant(scope tenant.Scope, serve tenantHandler) handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		authorization := &tenantAuthorization{scope: scope}
		request, err := s.Access.authorizeRepeatably(request, authorization.authorizeRequest)
		if err != nil {
			return err
		}
		if request, err = authorization.bindRequest(request); err != nil {
			return err
		}
		tenantID := authorization.token.Tenant
		if err := httpserver.AdmitTenant(request.Context(), tenantID); err != nil {
			return err
		}
		if err := s.Clock.WaitUntilTrusted(request.Context()); err != nil {
			return err
		}
		return serve(writer, request, tenantID)
	}
}

func (s *server) handle(pattern string, serve handler) {
	s.routes = append(s.routes, pattern)
	duration := s.requestDuration.MustCurryWith(prometheus.Labels{"route": pattern})
	s.mux.Handle(pattern, hideCanceledStatus(promhttp.InstrumentHandlerDuration(duration, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A shared cache does not know that the tenant and the token are part of a response's key.
		writer.Header().Set("Cache-Control", "no-store")
		receipt.Issue(writer, request)
		if request.ContentLength != 0 {
			// net/http clears the deadline at the end of the body. An error means that the connection is closed.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(requestBodyTimeout))
		}
		if err := serve(writer, request); err != nil {
			err = classifyCancellation(request, err)
			switch status.GetCode(err) {
			case status.Internal:
				s.Logger.Error("request failed", "route", pattern, "error", err)
			case status.Unauthenticated, status.PermissionDenied:
				s.refusals.waitForTurn(request.Context(), s.Memory.GetBudgetBytes)
			default:
			}
			WriteError(writer, request, err)
		}
	}))))
}

func (s *server) serveReadiness(writer http.ResponseWriter, _ *http.Request) error {
	if err := s.Node.CheckReadiness(); err != nil {
		return status.Errorf(status.Unavailable, "not ready: %w", err)
	}
	fmt.Fprintln(writer, "ready")
	return nil
}
