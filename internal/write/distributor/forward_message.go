package distributor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/write/admission"
)

// A forwarded push is the length of its header as a little-endian uint16, the header in CBOR, and the body.
type forwardHeader struct {
	Tenant   string        `cbor:"2,keyasint"`
	Format   push.Format   `cbor:"3,keyasint"`
	Encoding push.Encoding `cbor:"4,keyasint"`
	KeyHash  uint64        `cbor:"5,keyasint,omitempty"`
	Arrival  int64         `cbor:"6,keyasint"`
	// SettingsVersion is that of the sender, which has authorized the push.
	SettingsVersion uint64          `cbor:"7,keyasint,omitempty"`
	Batching        quorum.Batching `cbor:"8,keyasint,omitempty"`
	Mapping         *push.Mapping   `cbor:"9,keyasint,omitempty"`
	// UsesCurrentIdentity is always set. Without it, a node of release 7bdf6f3e assigns the identities of cluster version 1.
	UsesCurrentIdentity bool  `cbor:"10,keyasint,omitempty" since:"2"`
	FirstArrival        int64 `cbor:"11,keyasint,omitempty" since:"2"`
	// Report is the sender's admission.Limiter.GetEmptyReport, unless that is zero.
	Report *admission.Report `cbor:"12,keyasint,omitempty" since:"2"`
	// SenderCountsRefusals is always true. Without it, a receiver of the previous release adds the refused bytes to the
	// usage instead of reporting forwardResponse.RefusedBytes to the sender, which may make a second attempt.
	SenderCountsRefusals bool   `cbor:"13,keyasint,omitempty" since:"2"`
	Nonce                uint64 `cbor:"14,keyasint,omitempty" since:"2"`
}

// forwardResponse carries errors itself, which separates them from the transport's.
type forwardResponse struct {
	// Code is 0 on success. Message is the text of the error, or else of the rejection.
	Code          status.Code   `cbor:"2,keyasint,omitempty"`
	Message       string        `cbor:"3,keyasint,omitempty"`
	RetryAfter    time.Duration `cbor:"4,keyasint,omitempty"`
	RejectedCount int           `cbor:"5,keyasint,omitempty"`
	RejectedBytes int64         `cbor:"6,keyasint,omitempty"`
	// IsDeclined means that the node had no memory for the push and did nothing with it.
	IsDeclined    bool  `cbor:"7,keyasint,omitempty"`
	AdmittedBytes int64 `cbor:"8,keyasint,omitempty"`
	// Limiter is the distributor's view of the tenant.
	Limiter *admission.State `cbor:"9,keyasint,omitempty"`
	// IsTenantWaiting is the distributor's tenantState.isWaiting.
	IsTenantWaiting bool `cbor:"10,keyasint,omitempty"`
	// Items is that of the rejection.
	Items []byte `cbor:"11,keyasint,omitempty"`
	// UntimedHash is that of an unresolvedArrivalError.
	UntimedHash uint64 `cbor:"12,keyasint,omitempty" since:"2"`
	// RefusedBytes is pushJob.refusedBytes.
	RefusedBytes int64 `cbor:"13,keyasint,omitempty" since:"2"`
	// MaxMultiple is the distributor's admission.Backpressure.GetMaxMultiple. It requires backlogLimitFeature.
	MaxMultiple float64 `cbor:"14,keyasint,omitempty" since:"3"`
}

func (r *forwardResponse) getResult() (push.Rejection, error) {
	if r.UntimedHash != 0 {
		return push.Rejection{}, newUnavailableError(unresolvedArrivalError{r.UntimedHash})
	}
	if r.Code != 0 {
		return push.Rejection{}, &status.Error{Code: r.Code, RetryAfter: r.RetryAfter, Cause: errors.New(r.Message)}
	}
	return push.Rejection{EntryCount: r.RejectedCount, RawBytes: r.RejectedBytes, Message: r.Message, Items: string(r.Items)}, nil
}

func decodeForward(message []byte) (header forwardHeader, body []byte, err error) {
	if len(message) < 2 || len(message)-2 < int(binary.LittleEndian.Uint16(message)) {
		return header, nil, fmt.Errorf("forwarded push of %d bytes is truncated", len(message))
	}
	bodyOffset := 2 + int(binary.LittleEndian.Uint16(message))
	if err := transport.Unmarshal(message[2:bodyOffset], &header); err != nil {
		return header, nil, fmt.Errorf("decode the header of a forwarded push: %w", err)
	}
	return header, message[bodyOffset:], nil
}
