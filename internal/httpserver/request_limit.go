package httpserver

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"ringlog/internal/status"
)

const (
	// A request counts once toward the limit, and once more for each headBytesPerWeight of its head.
	headBytesPerWeight = 16 << 10
	// headerOverheadBytes approximates the memory of a parsed header besides its text.
	headerOverheadBytes = 64
	// streamExemptBytes covers the unread body of an HTTP/2 stream, with its framing.
	streamExemptBytes = 2 * streamWindowBytes
	// The last 1/protectedDivisor of the limit is for the tenants that have less than 1/protectedDivisor of what is free.
	protectedDivisor = 8
)

// trackedRequest is a request that counts toward the limit of its listener. It belongs to the goroutine of its handler.
type trackedRequest struct {
	connection *connection
	weight     int64
	body       *trackedBody
	// start is the reading of getUptime when the handler began, and headStart when the server read the first byte.
	start, headStart time.Duration
	// exemptBytes is its part of headCounter.exemptBytes.
	exemptBytes int64
	// tenant is empty until AdmitTenant has charged the request.
	tenant string
}

type requestKey struct{}

// GetRequestTimes returns when the request of ctx reached this machine, and when its handler began. A request can wait in the kernel
// while the process is paused. Both results are the current time unless the connection is from Listen.
func GetRequestTimes(ctx context.Context) (arrival, start time.Time) {
	state, isTracked := ctx.Value(requestKey{}).(*trackedRequest)
	if !isTracked {
		return time.Now(), time.Now()
	}
	arrivalUptime := state.headStart
	// An error means that the socket is closed.
	if socket, err := state.connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			arrivalUptime = min(arrivalUptime, getUptime()-getReceiveIdleDuration(int(descriptor)))
		})
	}
	return processStart.Add(arrivalUptime), processStart.Add(state.start)
}

// GetEarliestArrival is the arrival of GetRequestTimes, unless the request of ctx may have waited in a pause of the process. It is then
// the start of that pause, which can precede the sending of the request.
func GetEarliestArrival(ctx context.Context) time.Time {
	arrival, _ := GetRequestTimes(ctx)
	if state, isTracked := ctx.Value(requestKey{}).(*trackedRequest); isTracked {
		return processStart.Add(state.connection.listener.pauses.getEarliestArrival(arrival.Sub(processStart), getUptime()))
	}
	return arrival
}

// trackRequests applies the limits of a limitedListener to the requests on its connections.
func trackRequests(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		current, isTracked := request.Context().Value(connectionKey{}).(*connection)
		if !isTracked {
			handler.ServeHTTP(writer, request)
			return
		}
		current.workingCount.Add(1)
		defer current.workingCount.Add(-1)
		defer current.recordProgress()

		state := &trackedRequest{connection: current, weight: 1 + measureHead(request)/headBytesPerWeight}
		state.start = getUptime()
		state.headStart = state.start
		if request.ProtoMajor == 1 {
			// With TLS, the first input may be the end of the handshake, long before the request.
			if request.TLS == nil {
				state.headStart = cmp.Or(time.Duration(current.inputStart.Load()), state.start)
			}
			// The connection reads nothing but the body until the handler returns.
			state.exemptBytes = math.MaxInt32
		} else {
			writer = &trackedWriter{ResponseWriter: writer, connection: current}
		}
		current.resetHead(state.exemptBytes)
		defer state.release()

		body := &trackedBody{ReadCloser: request.Body, connection: current}
		state.body = body
		defer func() {
			current.isResponding.Store(request.ProtoMajor == 1 && (request.ContentLength == 0 || body.isFinished.Load()))
		}()

		listener := current.listener
		var err error
		if request.ProtoMajor == 1 && strings.EqualFold(request.Header.Get("Upgrade"), "websocket") {
			defer listener.webSocketCount.Add(-state.weight)
			if limit := int64(listener.getConnectionLimit() / 2); listener.webSocketCount.Add(state.weight) > limit {
				err = fmt.Errorf("this node's memory and open files suffice for %d concurrent WebSockets", limit)
			}
		} else {
			defer current.addRequestWeight(-state.weight)
			err = current.admitRequest(request, state.weight)
			if listener.isClientWaiting.Load() {
				writer.Header().Set("Connection", "close")
			}
		}
		if err != nil {
			listener.refuseRequest(writer, request, err)
		} else {
			// The server inspects the type of the original request's body.
			tracked := request.WithContext(context.WithValue(request.Context(), requestKey{}, state))
			tracked.Body = body
			handler.ServeHTTP(writer, tracked)
		}
		if stream, isStream := writer.(*trackedWriter); isStream && state.tenant == "" {
			// A client without a token could otherwise keep any number of streams that wait to send their responses.
			stream.Flush()
		}
	}
}

func (l *limitedListener) refuseRequest(writer http.ResponseWriter, request *http.Request, cause error) {
	if l.writeError != nil {
		l.writeError(writer, request, status.Errorf(status.Unavailable, "%w", cause))
		return
	}
	writer.Header().Set("Retry-After", "1")
	http.Error(writer, cause.Error(), http.StatusServiceUnavailable)
}

func measureHead(request *http.Request) int64 {
	size := len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(value) + headerOverheadBytes
		}
	}
	return int64(size)
}

// isOperatorPath reports whether path is for probes and operators, who need an answer most when a node is full. Without a
// token, its handler returns at once.
func isOperatorPath(path string) bool {
	return path == "/ready" || path == "/metrics" || strings.HasPrefix(path, "/admin/")
}

func (c *connection) addRequestWeight(weight int64) (listenerWeight int64) {
	c.requestWeight.Add(weight)
	return c.listener.requestWeight.Add(weight)
}

// admitRequest adds weight, which the caller subtracts also after an error.
func (c *connection) admitRequest(request *http.Request, weight int64) error {
	limit := c.listener.maxByMemory
	totalWeight := c.addRequestWeight(weight)
	if totalWeight > limit-limit/evictionDivisor {
		totalWeight -= c.listener.evictStalledRequests()
	}
	if totalWeight > 2*limit && c.requestWeight.Load() > weight {
		// The refusals themselves wait for clients that do not read.
		c.Close()
	}
	if totalWeight > limit && !isOperatorPath(request.URL.Path) {
		return fmt.Errorf("this node's memory suffices for %d concurrent requests", limit)
	}
	return nil
}

// evictStalledRequests closes connections whose requests have all waited for their client for stallTimeout, and returns the
// weight of those requests.
func (l *limitedListener) evictStalledRequests() (evictedWeight int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.lastRequestScan) < majorityStallTimeout {
		return 0
	}
	l.lastRequestScan = time.Now()
	for _, longest := range l.listStalls(stallTimeout) {
		if evictedWeight > l.maxByMemory/evictionDivisor {
			break
		}
		if weight := longest.connection.requestWeight.Load(); weight > 0 && longest.isConfirmed() {
			evictedWeight += weight
			l.evictConnection(longest.connection)
		}
	}
	return evictedWeight
}

// AdmitTenant charges the request of ctx to tenant until its handler returns. It fails with status.RateLimited if the tenant
// would have over three quarters of the listener's requests, and with status.Unavailable if the remaining ones are for tenants
// that have fewer. After a success, a handler may repeat it for the same tenant, without effect.
func AdmitTenant(ctx context.Context, tenant string) error {
	request, isTracked := ctx.Value(requestKey{}).(*trackedRequest)
	if !isTracked || request.tenant == tenant {
		return nil
	}
	listener := request.connection.listener
	limit := listener.maxByMemory * 3 / 4
	if !listener.tryAddTenantWeight(tenant, request.weight, limit) {
		return status.Errorf(status.RateLimited, "tenant %s has reached its limit of %d concurrent requests on this node", tenant, limit)
	}
	request.tenant = tenant
	if err := listener.checkProtectedPart(tenant, request.weight); err != nil {
		return err
	}
	request.exemptBytes += streamExemptBytes
	request.connection.resetHead(streamExemptBytes)
	request.connection.updateHead(func(head *headCounter) { head.hasTenant = true })
	return nil
}

// checkProtectedPart takes a request of the given weight that is already counted.
func (l *limitedListener) checkProtectedPart(tenant string, weight int64) error {
	freeWeight := l.maxByMemory - l.requestWeight.Load() + weight
	if freeWeight > l.maxByMemory/protectedDivisor {
		return nil
	}
	l.tenantsMutex.Lock()
	defer l.tenantsMutex.Unlock()
	if heldWeight := l.tenantWeights[tenant] - weight; heldWeight > 0 && heldWeight*protectedDivisor >= freeWeight {
		return status.Errorf(status.Unavailable, "this node's memory suffices for %d concurrent requests, and tenant %s has its share with %d",
			l.maxByMemory, tenant, heldWeight)
	}
	return nil
}

func (r *trackedRequest) release() {
	r.connection.resetHead(-r.exemptBytes)
	if r.tenant != "" {
		r.connection.listener.tryAddTenantWeight(r.tenant, -r.weight, math.MaxInt64)
	}
}

func (l *limitedListener) tryAddTenantWeight(tenant string, weight, limit int64) bool {
	l.tenantsMutex.Lock()
	defer l.tenantsMutex.Unlock()
	switch totalWeight := l.tenantWeights[tenant] + weight; {
	case totalWeight > limit:
		return false
	case totalWeight == 0:
		delete(l.tenantWeights, tenant)
	default:
		l.tenantWeights[tenant] = totalWeight
	}
	return true
}
