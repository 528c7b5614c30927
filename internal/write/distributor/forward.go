package distributor

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/write/admission"
)

const (
	// minHedgeDelay is the least time that a forwarded push gets before this node processes it too.
	minHedgeDelay = 35 * time.Millisecond
	// connectHedgeDelay replaces it if the push needs a new connection, as most do in a large cluster. A hedge would
	// open three more, to the replicas.
	connectHedgeDelay = 200 * time.Millisecond
	// A saturated node repeats a distributor's refusal for refusalLifetime, instead of forwarding more bodies of that
	// tenant to be refused. The refusal told the client to wait for longer than that.
	refusalLifetime = 500 * time.Millisecond
)

// remoteRefusal is a distributor's 429.
type remoteRefusal struct {
	err    error
	expiry time.Time
}

// forward sends a push to target. If target fails or is late, this node processes the push too, and the first
// success is the result. Both attempts have the same arrival time, so they store identical entries.
func (d *Distributor) forward(ctx context.Context, target model.Peer, j *pushJob) (push.Rejection, error) {
	// The node that processes the push counts it as offered.
	j.state.mutex.Lock()
	j.offer(0)
	j.state.mutex.Unlock()

	localCtx, cancelLocal := context.WithCancel(ctx)
	defer cancelLocal()
	responses := make(chan forwardResponse, 1)
	d.metrics.forwards.Inc()
	hedgeDelay := minHedgeDelay
	if !d.config.Client.IsConnected(target, forwardMethod.Class) {
		hedgeDelay = connectHedgeDelay
	}
	// The local charge is refunded once the remote attempt has succeeded and the local one has ended.
	var completionCount atomic.Int32
	refundIfSecond := func() {
		if completionCount.Add(1) == 2 {
			d.refund(j)
		}
	}
	d.sendForward(target, j, func(response forwardResponse) {
		d.recordTenantReport(j.state, response)
		responses <- response
		if response.isFinal() && response.Code == 0 {
			cancelLocal()
			refundIfSecond()
		}
	})

	var response forwardResponse
	hasResponse := false
	hedgeTimer := time.NewTimer(d.forwardLatency.getTimeout(time.Now(), hedgeDelay, j.bodyBytes))
	defer hedgeTimer.Stop()
	select {
	case response = <-responses:
		hasResponse = true
		if response.isFinal() {
			j.load = max(response.Load, response.ReplicaLoad)
			return response.getResult()
		}
	case <-hedgeTimer.C:
		d.nodes.recordFailure(target.ID)
	}

	d.metrics.hedges.Inc()
	rejection, err := d.process(localCtx, j)
	refundIfSecond()
	if err == nil || isPermanent(status.GetCode(err)) {
		return rejection, err
	}
	if !hasResponse {
		response = waitForResponse(ctx, responses)
	}
	return combineFailures(target, response, err)
}

// waitForResponse prefers a response that has arrived to the end of ctx: the response may be what canceled the local
// attempt.
func waitForResponse(ctx context.Context, responses <-chan forwardResponse) forwardResponse {
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		if len(responses) > 0 {
			return <-responses
		}
		return forwardResponse{Code: status.Unavailable, Message: ctx.Err().Error()}
	}
}

// combineFailures returns the result of a push whose local attempt failed with the retryable err.
func combineFailures(target model.Peer, response forwardResponse, err error) (push.Rejection, error) {
	// A 429 promises that nothing was stored, so it needs that promise from both attempts.
	isRefusedHere := status.GetCode(err) == status.RateLimited
	switch {
	case response.isFinal() && (response.Code != status.RateLimited || isRefusedHere):
		return response.getResult()
	case !isRefusedHere || response.IsDeclined:
		return push.Rejection{}, err
	}
	return push.Rejection{}, status.Errorf(status.Unavailable, "distributor %s failed (%s), and the tenant's rate allows no second attempt", target.ID, response.Message)
}

// recordTenantReport keeps what a distributor's response says about the tenant.
func (d *Distributor) recordTenantReport(state *tenantState, response forwardResponse) {
	if response.Code == status.RateLimited && d.config.GetLoad() > admission.SaturationLoad {
		_, err := response.getResult()
		state.refusal.Store(&remoteRefusal{err, time.Now().Add(refusalLifetime)})
	}
	if response.Burst != nil {
		state.recordBurst(*response.Burst, response.Balance, time.Now())
	} else if response.isFinal() {
		state.burstReport.Store(nil)
	}
}

// sendForward calls done exactly once, by the deadline of the push. It does not retain the body.
func (d *Distributor) sendForward(target model.Peer, j *pushJob, done func(forwardResponse)) {
	header, err := transport.Marshal(forwardHeader{Version: protocolVersion, Tenant: j.state.id, Format: j.request.Format,
		Encoding: j.request.Encoding, KeyHash: j.request.KeyHash, Arrival: j.request.Arrival})
	start := time.Now()
	receive := func(payload []byte, err error) {
		var response forwardResponse
		if err == nil {
			err = transport.Unmarshal(payload, &response)
		}
		if err != nil {
			response = forwardResponse{Code: status.Unavailable, Message: err.Error()}
		}
		if response.isFinal() {
			d.nodes.recordLoad(target.ID, response.Load)
			if response.Code == 0 {
				// The late replies of a node that was paused say nothing about the others.
				now := time.Now()
				maxLatency := 2 * d.forwardLatency.getTimeout(now, minHedgeDelay, j.bodyBytes)
				d.forwardLatency.observe(now, min(now.Sub(start), maxLatency), j.bodyBytes)
			}
		} else {
			d.nodes.recordFailure(target.ID)
		}
		done(response)
	}
	if err != nil {
		receive(nil, err)
		return
	}
	d.config.Client.Send(target, forwardMethod, time.Until(j.start.Add(pushTimeout)), receive,
		binary.LittleEndian.AppendUint16(nil, uint16(len(header))), header, j.request.Body)
}

func (d *Distributor) serveForward(ctx context.Context, message []byte) ([]byte, error) {
	header, body, err := decodeForward(message)
	if err != nil {
		return nil, err
	}
	// The body is in memory already, so it must not wait in a queue. The sender, which has reserved memory for it,
	// processes a declined push.
	reservation := d.memory.NewReservation(header.Tenant)
	defer reservation.Release()
	if d.config.Rings.Current() == nil || !reservation.TryGrow(estimatePushMemory(len(body), header.Encoding)) {
		return transport.Marshal(forwardResponse{IsDeclined: true})
	}
	j := &pushJob{state: d.getTenant(header.Tenant), limits: d.config.GetLimits(header.Tenant), bodyBytes: int64(len(body)), start: time.Now(), request: push.Request{
		Format: header.Format, Encoding: header.Encoding, KeyHash: header.KeyHash, Arrival: header.Arrival, Body: body,
	}}
	var rejection push.Rejection
	if err = d.checkAdmission(j); err == nil {
		rejection, err = d.process(ctx, j)
	}
	response := forwardResponse{Load: d.config.GetLoad(), Message: rejection.Message, RejectedCount: rejection.EntryCount, RejectedBytes: rejection.RawBytes}
	response.ReplicaLoad = j.load
	d.withAccount(j.state, time.Now(), func(account *admission.Account) {
		if burst := account.GetBurst(); burst.IsActive {
			response.Burst, response.Balance = &burst, account.GetBalance()
		}
	})
	if err != nil {
		response.Code, response.Message = status.GetCode(err), err.Error()
		if classified, isClassified := errors.AsType[*status.Error](err); isClassified {
			response.RetryAfter = classified.RetryAfter
		}
	}
	return transport.Marshal(response)
}
