package ruler

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// sampleRequest is the body of one remote-write request, with samples of the rule RuleKey or with staleness markers.
type sampleRequest struct {
	delivery
	// Index orders the requests of one Revision.
	Index     int       `json:"index"`
	RuleKey   string    `json:"rule,omitempty"`
	Body      []byte    `json:"body"`
	ExpiresAt time.Time `json:"expires_at"`
}

// sampleFailure identifies a receiver that has refused the last request of ruleKey or, without ruleKey, is unavailable.
type sampleFailure struct{ receiver, ruleKey string }

func (r sampleRequest) measureBytes() int { return len(r.Body) + alertOverheadBytes }

// addSamples appends the requests of one evaluation.
func (d *groupDocument) addSamples(requests []sampleRequest, receivers []string, now time.Time) {
	if len(requests) == 0 || len(receivers) == 0 {
		return
	}
	d.increaseRevision()
	for index := range requests {
		request := &requests[index]
		request.delivery, request.Index = delivery{d.Revision, receivers}, index
		request.ExpiresAt = now.Add(maxUndeliveredAge)
	}
	d.Samples = slices.Concat(d.Samples, requests)
}

// removeReceivers removes from each request the receivers for which isDone holds, and then the requests without any.
func (d *groupDocument) removeReceivers(now time.Time, isDone func(request sampleRequest, receiver string) bool) {
	var retained []sampleRequest
	for _, request := range d.Samples {
		isDone := func(receiver string) bool { return isDone(request, receiver) }
		if slices.ContainsFunc(request.Receivers, isDone) {
			request.delivery, d.cleanupTime = request.omitReceivers(isDone), cmp.Or(d.cleanupTime, now)
		}
		if len(request.Receivers) > 0 {
			retained = append(retained, request)
		}
	}
	d.Samples = retained
}

// pruneSamples removes, oldest first, the expired requests and those beyond maxBytes. The requests of the latest
// evaluation may fill maxLatestBytes. Series that alone exceed maxBytes are forgotten, and get no staleness markers.
func (d *groupDocument) pruneSamples(now time.Time, maxBytes, maxLatestBytes int) (size, droppedCount int) {
	for _, item := range d.Recordings {
		size += len(item.Series)
	}
	if size > max(maxBytes, 0) {
		d.Recordings, size = cloneMap(d.Recordings), 0
		for key, item := range d.Recordings {
			d.Recordings[key] = recording{Time: item.Time}
		}
	}
	for _, request := range d.Samples {
		size += request.measureBytes()
	}
	for _, request := range d.Samples {
		if request.Revision == d.Samples[len(d.Samples)-1].Revision {
			maxBytes = maxLatestBytes
		}
		if size <= maxBytes && now.Before(request.ExpiresAt) {
			break
		}
		size, droppedCount = size-request.measureBytes(), droppedCount+1
	}
	if droppedCount > 0 {
		d.Samples, d.cleanupTime = slices.Clone(d.Samples[droppedCount:]), cmp.Or(d.cleanupTime, now)
	}
	return size, droppedCount
}

// hasSampleFailure reports whether a receiver has not accepted the latest samples of the rule ruleKey.
func (g *groupRunner) hasSampleFailure(ruleKey string) bool {
	return slices.ContainsFunc(g.listReceiverIDs(g.getRemoteWriteURLs(g.tenant)), func(receiver string) bool {
		return g.hasFailed(sampleFailure{receiver, ""}) || g.hasFailed(sampleFailure{receiver, ruleKey})
	})
}

func (g *groupRunner) hasFailed(failure sampleFailure) bool {
	_, hasFailed := g.sampleFailures.Load(failure)
	return hasFailed
}

// sendSamples sends the oldest request for endpoint, by version 1 of Prometheus's remote-write protocol. A commit fixes
// its values, so a repetition by any node is harmless and needs no confirmation of the ownership.
func (g *groupRunner) sendSamples(ctx context.Context, endpoint *url.URL) (time.Duration, error) {
	o, receiver := g.outbox.Load(), getReceiverID(endpoint)
	status := o.getStatus()
	isAwaited := func(request sampleRequest) bool { return request.isAwaitedBy(receiver) }
	index := slices.IndexFunc(status.state.Samples, isAwaited)
	if index < 0 || status.isLost || !containsURL(g.getRemoteWriteURLs(g.tenant), endpoint) {
		return noRepetition, nil
	}
	sent := status.state.Samples[index]
	isCommitted := func(confirmed confirmation) bool { return confirmed.state.Revision >= sent.Revision }
	if _, err := g.waitForConfirmation(ctx, o, isCommitted); err != nil {
		return 0, err
	}
	err := g.deliver(ctx, operationSendSamples, endpoint, http.Header{
		"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"},
		"X-Prometheus-Remote-Write-Version": {"0.1.0"},
	}, sent.Body)
	if errors.Is(err, errUnavailableReceiver) {
		g.sampleFailures.Store(sampleFailure{receiver, ""}, true)
		return 0, err
	}
	if err != nil {
		g.sampleFailures.Store(sampleFailure{receiver, sent.RuleKey}, true)
	} else {
		g.sampleFailures.Delete(sampleFailure{receiver, sent.RuleKey})
	}
	g.sampleFailures.Delete(sampleFailure{receiver, ""})
	now := g.config.Clock.Now()
	status = o.updateStatus(func(status *outboxStatus) {
		status.state.removeReceivers(now, func(request sampleRequest, id string) bool {
			return id == receiver && request.Revision == sent.Revision && request.Index == sent.Index
		})
		// With a shorter interval, the acknowledgment shares the PUT of the next evaluation.
		if len(status.state.Samples) == 0 && g.group.getInterval() > resendInterval {
			status.state.increaseRevision()
		}
	})
	if status.needsAttempt() {
		g.wakeCommitter(ctx)
	}
	return 0, nil
}
