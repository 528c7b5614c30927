package transport

import (
	"context"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/status"
)

// cborEncoder keeps the nanoseconds of a time.Time. Its options are valid, so there is no error.
var cborEncoder, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()

// Marshal returns the CBOR encoding that the typed functions use.
func Marshal(value any) ([]byte, error) { return cborEncoder.Marshal(value) }

// MarshalTo passes the result of Marshal to output, without a copy.
func MarshalTo(output io.Writer, value any) error {
	return cborEncoder.NewEncoder(output).Encode(value)
}

// Unmarshal is the inverse of Marshal.
func Unmarshal(data []byte, value any) (err error) {
	defer recovery.RecoverTo(&err) // Decoding changes only value, and one message can go to every node.
	return envelope.UnmarshalCBOR(data, value)
}

// HandleTyped is Server.Handle with a request and a response in CBOR.
func HandleTyped[Request, Response any](server *Server, method Method, handle func(context.Context, Request) (Response, error)) {
	server.Handle(method, func(ctx context.Context, payload []byte) ([]byte, error) {
		var request Request
		if err := Unmarshal(payload, &request); err != nil {
			return nil, status.Errorf(status.InvalidArgument, "decode the request of RPC method %d: %w", method.ID, err)
		}
		response, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return Marshal(response)
	})
}

// CallTyped is Client.Call with a request and a response in CBOR.
func CallTyped[Request, Response any](ctx context.Context, client *Client, peer model.Peer, method Method, request Request) (Response, error) {
	return callWithCBOR[Response](ctx, client.Call, peer, method, request)
}

// CallTypedIfHealthy is Client.CallIfHealthy with a request and a response in CBOR.
func CallTypedIfHealthy[Response, Request any](ctx context.Context, client *Client, peer model.Peer, method Method, request Request,
) (Response, error) {
	return callWithCBOR[Response](ctx, client.CallIfHealthy, peer, method, request)
}

type callFunction func(ctx context.Context, peer model.Peer, method Method, parts ...[]byte) ([]byte, error)

func callWithCBOR[Response any](ctx context.Context, call callFunction, peer model.Peer, method Method, request any) (Response, error) {
	var response Response
	payload, err := Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode the request of RPC method %d: %w", method.ID, err)
	}
	if payload, err = call(ctx, peer, method, payload); err != nil {
		return response, err
	}
	if err := Unmarshal(payload, &response); err != nil {
		return response, fmt.Errorf("decode the response of RPC method %d from %s: %w", method.ID, peer.Address, err)
	}
	return response, nil
}
