package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/memory"
	"ringlog/internal/query/plan"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const (
	// baseQueryBytes covers a query's plan and a small result.
	baseQueryBytes = 64 << 10
	// requestCopyCount is the number of copies in which a request holds its text: as it was received, and decoded.
	requestCopyCount = 2
	// requestPriority lets the short steps at both ends of a request precede the scans of its tenant.
	requestPriority = -1
)

// admitRead charges a read request to its tenant, from its first byte to the last byte of its response. Each step is
// cheaper than the next, so a refusal costs little. isHeavy stands for control.PriorityHeavy.
func (s *server) admitRead(isHeavy bool, serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		ctx, releaseMemory := memory.WithResponseScope(withReadRequest(request.Context(), tenantID))
		defer releaseMemory()
		request = request.WithContext(ctx)
		err := s.reserveQueryMemory(writer, request, tenantID, isHeavy)
		if err != nil {
			return err
		}
		if err = tenant.Reauthorize(ctx); err == nil {
			err = s.serveWithPartialOption(writer, request, tenantID, serve)
		}
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
}

type slotRequestKey struct{}

// withReadRequest starts the query timeout, and makes the request's steps take the CPU slots of tenantID.
func withReadRequest(ctx context.Context, tenantID string) context.Context {
	slotRequest := sched.Request{Class: sched.Narrow, Tenant: tenantID, Priority: requestPriority}
	return context.WithValue(plan.WithQueryStart(ctx, time.Now()), slotRequestKey{}, slotRequest)
}

// getSlotRequest takes a context that is derived from a result of withReadRequest.
func getSlotRequest(ctx context.Context) sched.Request {
	request, _ := ctx.Value(slotRequestKey{}).(sched.Request)
	return request
}

// readForm is parseParameters for the first reading of request. The caller must release the reservation, which covers the form.
func (s *server) readForm(writer http.ResponseWriter, request *http.Request, tenantID string) (*parameters, *memory.Reservation) {
	body := &chargedBody{ReadCloser: request.Body, tenantID: tenantID, reservation: s.Memory.NewReservation(memory.QueuedQuery, tenantID)}
	if err := body.chargeBytes(measureRequestHead(request)); err != nil {
		return &parameters{err: err}, body.reservation
	}
	request.Body = body
	parameters := s.parseParameters(writer, request)
	parameters.err = cmp.Or(body.err, parameters.err)
	return parameters, body.reservation
}

// reserveQueryMemory reads the request's form, and waits for the memory of the queries in it.
func (s *server) reserveQueryMemory(writer http.ResponseWriter, request *http.Request, tenantID string, isHeavy bool) error {
	ctx := request.Context()
	parameters, formMemory := s.readForm(writer, request, tenantID)
	defer formMemory.Release()
	size, maxBytes := int64(0), s.Memory.GetMaxBytes(memory.Query)
	values := parameters.values
	for _, text := range slices.Concat(values["query"], values["match[]"], values["match"], values["label_policy"]) {
		parameters.runInSlot(func() error {
			// The limits of package syntax bound one text.
			size += min(syntax.EstimateMemory(text), maxBytes)
			if size > maxBytes {
				return status.Errorf(status.InvalidArgument, "the selectors need more than %s of memory together; send fewer in one request, "+
					"or raise the node's memory limit", humanize.IBytes(uint64(maxBytes)))
			}
			return nil
		})
	}
	if parameters.err != nil {
		return parameters.err
	}
	size += baseQueryBytes + max(formMemory.GetBytes(), int64(len(request.URL.RawQuery)))
	waitContext, cancel := context.WithTimeoutCause(ctx, s.QueryTimeout, errQueryQueueTimeout)
	defer cancel()
	reservation, err := s.Memory.Reserve(waitContext, memory.Request{Class: memory.Query, Tenant: tenantID, Bytes: size, Priority: size})
	reservation.ReleaseAfterResponse(ctx)
	// The limit on each tenant's heavy queries does not keep those of many tenants from holding all of this memory for minutes.
	if isHeavy && reservation.IsDepletingProtectedPart() {
		return errNoMemoryForHeavyQuery
	}
	return err
}

var (
	errQueryQueueTimeout     = status.Errorf(status.RateLimited, "earlier queries held this node's memory for the whole query timeout")
	errNoMemoryForHeavyQuery = status.Errorf(status.RateLimited, "this query is heavy, and the node's remaining memory for queries is for searches")
)

func measureRequestHead(request *http.Request) int {
	size := len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(value)
		}
	}
	return size
}

// chargedBody reserves memory for the bytes that have arrived, so that a stalled upload holds next to nothing.
type chargedBody struct {
	io.ReadCloser
	tenantID    string
	reservation *memory.Reservation
	// err is the refusal, once memory has run out.
	err error
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if refusal := b.chargeBytes(count); refusal != nil {
		return 0, refusal
	}
	return count, err
}

func (b *chargedBody) chargeBytes(count int) error {
	if !b.reservation.TryGrow(b.reservation.GetBytes() + requestCopyCount*int64(count)) {
		b.err = status.Errorf(status.RateLimited, "the waiting queries of tenant %s fill its share of this node's memory", b.tenantID)
	}
	return b.err
}
