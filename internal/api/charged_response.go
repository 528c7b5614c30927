package api

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/dustin/go-humanize"

	"ringlog/internal/memory"
	"ringlog/internal/status"
)

// The functions of this file charge a tenant for a response that is not the result of a querier. They take a request that
// admitRead has admitted.

// responseCopyCount is the number of copies in which a handler holds its response: decoded, encoded, and in the stream's buffer.
const responseCopyCount = 3

// reserveResponseMemory does not wait, since the caller may already hold memory of the class.
func (s *server) reserveResponseMemory(ctx context.Context, size int64) error {
	if size <= baseQueryBytes {
		return nil
	}
	reservation, isGranted := s.Memory.TryReserve(memory.Request{Class: memory.Aggregate, Tenant: getSlotRequest(ctx).Tenant, Bytes: size})
	if !isGranted {
		return status.Errorf(status.RateLimited, "the response needs %s of this node's memory, which is not free", humanize.IBytes(uint64(size)))
	}
	reservation.ReleaseAfterResponse(ctx)
	return nil
}

// encodeResponse calls marshal in a CPU slot, and reserves the memory of its result.
func (s *server) encodeResponse(ctx context.Context, marshal func(any) ([]byte, error), value any) (encoded []byte, _ error) {
	if err := s.Scheduler.Run(ctx, getSlotRequest(ctx), func(func() error) (err error) {
		encoded, err = marshal(value)
		return err
	}); err != nil {
		return nil, err
	}
	return encoded, s.reserveResponseMemory(ctx, responseCopyCount*int64(len(encoded)))
}

// writeChargedData sends a successful response with data.
func (s *server) writeChargedData(writer http.ResponseWriter, request *http.Request, data any) error {
	encoded, err := s.encodeResponse(request.Context(), json.Marshal, map[string]any{"status": "success", "data": data})
	if err == nil {
		streamJSON(writer, request, func(stream *jsonStream) { stream.buffer = append(stream.buffer, encoded...) })
	}
	return err
}
