package distributor

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/write/admission"
)

const (
	// minForwardHedgeDelay is the least time that a forwarded push gets before this node processes it too.
	minForwardHedgeDelay = 100 * time.Millisecond
	// connectTime is added if the push needs a new connection. A hedge would open three more, to the replicas.
	connectTime = 100 * time.Millisecond
)

// forward sends a push to target. If target fails or is late, this node processes the push too, and the first
// success is the result. Both attempts have the same arrival time, so they store identical entries.
func (d *Distributor) forward(ctx context.Context, target model.Peer, j *pushJob) (push.Rejection, error) {
	d.metrics.forwards.Inc()
	nextHop := d.selectNextHop(target, j)
	request := peer.Request[model.Peer]{
		Targets: []model.Peer{nextHop, d.config.Server.GetPeer()}, Acceptable: peer.Slow, IsSheddable: d.isSheddable(j),
		Latency: &d.forwardLatency, MinHedgeDelay: d.forwardHedgeDelay, SizeTime: getSizeTime(j.estimateRawBytes()),
		IsRetryable: func(err error) bool { return !isFinal(status.GetCode(err)) && getUntimedHash(err) == 0 },
	}
	if !d.config.Client.IsConnected(nextHop, transport.MethodForwardPush.Class) {
		request.MinHedgeDelay += connectTime
	}
	remote := forwardResponse{Code: status.Unavailable}
	var localError error
	rejection, err := peer.Call(ctx, d.config.Peers, request, func(ctx context.Context, index int) (rejection push.Rejection, _ error) {
		if index == 0 {
			remote = d.callDistributor(ctx, nextHop, target, j)
			if remote.Code == status.RateLimited && remote.MaxMultiple > 0 && j.backlogRoute == routeHereIfRefused {
				remote = forwardResponse{IsDeclined: true, Code: status.Unavailable, Message: remote.Message}
			}
			return remote.getResult()
		}
		d.metrics.hedges.Inc()
		rejection, localError = d.process(ctx, j)
		if isRateLimited(localError) {
			return rejection, errRefusedSecondAttempt // The remote attempt may still succeed.
		}
		return rejection, localError
	})
	j.hasEntries = j.hasEntries || remote.AdmittedBytes > 0
	// A 429 promises that nothing was stored, so it needs that promise from both attempts.
	switch {
	case remote.Code == 0 && j.isAdmitted && localError == nil:
		d.refund(j)
	case isRateLimited(err) && j.isAdmitted:
		err = errRefusedSecondAttempt
	case isRateLimited(localError) && remote.IsDeclined:
		err = localError
	}
	switch {
	case err == nil:
		j.refusedBytes = rejection.RawBytes
	case status.GetCode(err) == remote.Code:
		j.refusedBytes = remote.RefusedBytes
	}
	return rejection, err
}

var errRefusedSecondAttempt = status.Errorf(status.Unavailable, "a distributor failed, and the tenant's rate allows no second attempt")

func isRateLimited(err error) bool { return err != nil && status.GetCode(err) == status.RateLimited }

// isFinal reports whether processing a push on another node could not give a better result than the error code.
func isFinal(code status.Code) bool { return code == status.RateLimited || isPermanent(code) }

// callDistributor forwards the push, and adopts what the response says about the tenant. This node can then refuse the
// tenant's next pushes, or treat them as a burst, without forwarding them.
func (d *Distributor) callDistributor(ctx context.Context, nextHop, target model.Peer, j *pushJob) (response forwardResponse) {
	header, err := transport.Marshal(forwardHeader{
		Tenant: j.state.id, Format: j.request.Format, Encoding: j.request.Encoding, KeyHash: j.request.KeyHash, Arrival: j.request.Arrival,
		SettingsVersion: j.settingsVersion, Batching: j.batching, Mapping: j.request.Mapping,
		UsesCurrentIdentity: true, FirstArrival: j.firstArrival, Report: d.getForwardedReport(j.state),
		SenderCountsRefusals: true, Nonce: j.request.Nonce,
	})
	var payload []byte
	if err == nil {
		method, prefix := transport.MethodForwardPush, []byte(nil)
		if nextHop != target {
			method, prefix = transport.MethodRelayPush, []byte(target.ID+relaySeparator)
		}
		if j.isAboveBaseline {
			method.Class = transport.ClassExcess
		}
		prefix = binary.LittleEndian.AppendUint16(prefix, uint16(len(header)))
		payload, err = d.config.Client.Call(ctx, nextHop, withLinger(method, j.batching), prefix, header, j.request.Body)
	}
	if err == nil {
		err = transport.Unmarshal(payload, &response)
	}
	if err != nil {
		return forwardResponse{Code: status.GetCode(newUnavailableError(err)), Message: err.Error()}
	}
	if response.Limiter != nil {
		j.state.isWaiting.Store(response.IsTenantWaiting)
		r := d.config.Rings.Current()
		_, isCoordinatorRemote := d.findFirstAvailable(d.getDistributors(r, j.state).members)
		d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) {
			// A saturated coordinator forwards too. It has the authoritative copy, and learns of this push from target's renewal.
			if isCoordinatorRemote {
				limiter.AdoptState(*response.Limiter, len(r.Nodes))
			}
			j.state.remoteMaxMultiple, j.state.remoteLimitExpiry = response.MaxMultiple, time.Now().Add(remoteLimitLifetime)
			if response.AdmittedBytes > 0 {
				j.recordExpansion(response.AdmittedBytes)
			}
		})
	}
	return response
}

// withLinger lets a held push share a socket write with the others of its batch.
func withLinger(method transport.Method, batching quorum.Batching) transport.Method {
	if batching.IsHeld() {
		method.Linger = batching.GetLinger()
	}
	return method
}

// getForwardedReport keeps a distributor that has had no traffic of a refused tenant from returning a full allowance.
func (d *Distributor) getForwardedReport(state *tenantState) (report *admission.Report) {
	d.withLimiter(state, time.Now(), func(limiter *admission.Limiter) {
		if current := limiter.GetEmptyReport(); current.SourceID != 0 {
			report = new(current)
		}
	})
	return report
}

func (d *Distributor) serveForward(ctx context.Context, message []byte) ([]byte, error) {
	header, body, err := decodeForward(message)
	if err != nil {
		return nil, err
	}
	// The body is in memory already, so it must not wait in a queue. The sender, which has reserved memory for it,
	// processes a declined push.
	reservation, isGranted := d.config.Memory.TryReserve(memory.Request{Class: memory.PushBody, Tenant: header.Tenant, Bytes: int64(cap(message))})
	defer reservation.Release()
	if d.config.Rings.Current() == nil || !isGranted || d.catchUpWithSender(ctx, header) != nil {
		return transport.Marshal(forwardResponse{IsDeclined: true, Code: status.Unavailable, Message: "the distributor has no memory, no ring or outdated settings"})
	}
	j := &pushJob{state: d.getTenant(header.Tenant), limits: d.config.GetLimits(header.Tenant), bodyBytes: int64(len(body)), request: push.Request{
		Format: header.Format, Encoding: header.Encoding, KeyHash: header.KeyHash, Arrival: header.Arrival, Body: body, Mapping: header.Mapping,
		Nonce: header.Nonce,
	}, batching: header.Batching, settingsVersion: header.SettingsVersion, firstArrival: header.FirstArrival,
		isForwarded: true}
	if header.Report != nil {
		d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) { limiter.ApplyForwardedReport(*header.Report) })
	}
	var rejection push.Rejection
	if _, err = d.checkRate(j); err == nil {
		rejection, err = d.process(ctx, j)
	}
	response := forwardResponse{
		Message: rejection.Message, RejectedCount: rejection.EntryCount, RejectedBytes: rejection.RawBytes, AdmittedBytes: j.admittedBytes,
		IsTenantWaiting: j.state.isWaiting.Load(), Items: []byte(rejection.Items), UntimedHash: getUntimedHash(err),
		RefusedBytes: j.refusedBytes, MaxMultiple: d.getReportedLimit(j.state),
	}
	d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) { response.Limiter = new(limiter.GetState()) })
	if err != nil {
		response.Code = status.GetCode(err)
		response.Message = err.Error()
		if classified, isClassified := errors.AsType[*status.Error](err); isClassified {
			response.RetryAfter = classified.RetryAfter
		}
	}
	return transport.Marshal(response)
}

func (d *Distributor) getSettingsVersion() uint64 {
	if d.config.Settings == nil {
		return 0
	}
	return d.config.Settings.GetVersion()
}

// catchUpWithSender keeps an older retention than the sender's from refusing lines, which no client would resend.
func (d *Distributor) catchUpWithSender(ctx context.Context, header forwardHeader) error {
	if d.config.Settings == nil || d.config.Settings.GetVersion() >= header.SettingsVersion {
		return nil
	}
	return d.config.Settings.EnsureCurrent(ctx)
}
