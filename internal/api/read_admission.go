package api

import (
	"context"
	"io"
	"net/http"
	"slices"

	"github.com/dustin/go-humanize"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/memory"
	"ringlog/internal/query/admission"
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
// cheaper than the next, so a refusal costs little.
func (s *server) admitRead(serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		ctx, err := s.Admission.Admit(plan.WithQueryStart(request.Context()), tenantID)
		if err != nil {
			return err
		}
		defer admission.MarkFinished(ctx)
		ctx, releaseMemory := memory.WithResponseScope(ctx)
		defer releaseMemory()
		request = request.WithContext(context.WithValue(ctx, slotRequestKey{}, sched.Request{Class: sched.Search, Tenant: tenantID, Priority: requestPriority}))
		if err := s.reserveQueryMemory(writer, request, tenantID); err != nil {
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

// getSlotRequest takes the context of a request that admitRead has admitted.
func getSlotRequest(ctx context.Context) sched.Request {
	request, _ := ctx.Value(slotRequestKey{}).(sched.Request)
	return request
}

// reserveQueryMemory reads the request's form, and waits for the memory of the queries in it.
func (s *server) reserveQueryMemory(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	ctx := request.Context()
	body := &chargedBody{ReadCloser: request.Body, tenantID: tenantID, reservation: s.Memory.NewReservation(memory.QueuedQuery, tenantID)}
	defer body.reservation.Release()
	if err := body.chargeBytes(measureRequestHead(request)); err != nil {
		return err
	}
	request.Body = body
	parameters := s.parseParameters(writer, request)
	if body.err != nil {
		return body.err
	}
	size, maxBytes := int64(0), s.Memory.GetMaxBytes(memory.Query)
	for _, text := range slices.Concat(parameters.values["query"], parameters.values["match[]"], parameters.values["match"]) {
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
	size += baseQueryBytes + body.reservation.GetBytes()
	waitContext, cancel := context.WithTimeoutCause(ctx, s.QueryTimeout, errQueryQueueTimeout)
	defer cancel()
	reservation, err := s.Memory.Reserve(waitContext, memory.Request{Class: memory.Query, Tenant: tenantID, Bytes: size, Priority: size})
	reservation.ReleaseAfterResponse(ctx)
	// The limit on each tenant's heavy queries does not keep those of many tenants from holding all of this memory for minutes.
	admission.SetHeavyCheck(ctx, func() error {
		if reservation.IsDepletingProtectedPart() {
			return errNoMemoryForHeavyQuery
		}
		return nil
	})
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
