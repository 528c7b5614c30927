package transport

import (
	"bytes"
	"slices"

	"ringlog/internal/memory/bufferpool"
)

// serveLocal runs a request from this node without a socket. Results pass through the reply codec, so that a caller
// sees the same errors as from a remote node.
func (s *Server) serveLocal(r *request, parts [][]byte) {
	if s.lifetime.Err() != nil {
		r.finish(nil, s.newStoppedError())
		return
	}
	reply := func(response []byte, err error) { r.finish(decodeReply(encodeReply(response, err))) }
	h := s.getHandler(r.method.ID)
	if h.async != nil {
		request := bufferpool.Get(sumLengths(parts))
		defer bufferpool.Put(request)
		for _, part := range parts {
			request = append(request, part...)
		}
		h.async(request, func(response []byte, err error) { reply(bytes.Clone(response), err) })
		return
	}
	ctx, cancel := newHandlerContext(s.lifetime, r.timeout)
	r.cancelLocal = cancel
	request := slices.Concat(parts...)
	err := s.startTask(func() {
		defer cancel()
		s.runBlocking(ctx, h, request, reply)
	})
	if err != nil {
		cancel()
		r.finish(nil, err)
	}
}
