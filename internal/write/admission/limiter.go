// Package admission decides which pushes a cluster accepts: by each tenant's rate (Limiter), and by overload (Window).
// It performs no I/O.
package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"ringlog/internal/status"
)

const (
	// BurstFactor is the multiple of its baseline that a tenant may send indefinitely.
	BurstFactor = 10
	// refillFactor exceeds BurstFactor by 3%, so that neither the jitter nor the few resends of a sender at exactly the limit
	// accumulate.
	refillFactor = 1.03 * BurstFactor
	// burstSeconds of the limit, and at least minBurstBytes, may be sent at once. With refillFactor, at most 11 times the
	// baseline is accepted in one minute.
	burstSeconds  = 4
	minBurstBytes = 4 << 20
	// currentShare of that allowance is only for pushes with current timestamps.
	currentShare = 0.25

	// A tenant is within its baseline while a second bucket holds tokens. That bucket pays for all offered bytes,
	// admitted or not, since under overload the queues hold even a tenfold burst to about its baseline. It refills at
	// baselineRefillFactor times the baseline, and holds baselineBurstShare of the first bucket's capacity.
	baselineRefillFactor = 1.25
	baselineBurstShare   = 0.5

	// A burst starts long before that bucket is empty: once it lacks burstStartSeconds of the baseline, and at least
	// minBurstStartBytes.
	burstStartSeconds  = 0.5
	minBurstStartBytes = 1 << 20

	// RateTimeConstant is the time constant of the exponential moving average in State.Rate.
	RateTimeConstant = time.Second

	// The leases of all distributors together hold leasedShare of the tokens, and one lease at most maxLeaseBytes.
	leasedShare   = 0.25
	maxLeaseBytes = 1 << 20
	// maxRenewalInterval is the longest time between the renewals of a tenant that sends over maxLeaseBytes a second.
	maxRenewalInterval = time.Second
)

// State is a tenant's cluster-wide admission state.
type State struct {
	_ struct{} `cbor:",toarray"`
	// Tokens is in bytes. A push of any size is admitted while it is positive, so it can become negative.
	Tokens float64
	// BaselineTokens is positive while the tenant is within its baseline.
	BaselineTokens float64
	// Rate is the recently admitted bytes per second.
	Rate float64
	// CopyID identifies the Limiter that this State is from.
	CopyID uint64
}

// Report is what a distributor tells the coordinator when it renews its lease.
type Report struct {
	_ struct{} `cbor:",toarray"`
	// OfferedBytes and AdmittedBytes count from the previous Report. A refund can make AdmittedBytes negative.
	OfferedBytes, AdmittedBytes int64
	// SourceID is 0 unless the distributor has refused the tenant since its copy was last full. Tokens is then those of that
	// copy, and SourceID the CopyID of the last State that accounts for its earlier reports.
	SourceID uint64
	Tokens   float64
}

// Limiter is one node's copy of a tenant's State. It is not safe for concurrent use.
//
// One of the tenant's distributors, the coordinator, holds the authoritative copy. Every other distributor admits
// from its own copy, and holds a lease: a number of bytes that it may admit before it renews the lease by reporting
// them to the coordinator, which replies with its State. A late or lost renewal never causes a refusal; bytes that
// were admitted in excess become negative Tokens, which delay later pushes.
//
// A coordinator that has restarted or taken over may have a full copy. It learns from the reports that a tenant has used up
// its allowance.
type Limiter struct {
	// id is random. sourceID is that of the adopted State, or id while there is none since the last Report.
	id, sourceID uint64
	// isOverLimit is set from a refusal until the first bucket is full.
	isOverLimit bool

	baseline               float64
	updated                time.Time
	tokens, baselineTokens float64
	// localRate averages the bytes admitted here, and remoteRate those admitted by other distributors.
	localRate, remoteRate float64

	// lease is 0 until the first renewal, which tells how many distributors share the tokens.
	lease                int64
	unreported           Report
	hasUnreportedRefusal bool
	renewed              time.Time
}

func (l *Limiter) getCapacity() float64 {
	return max(burstSeconds*BurstFactor*l.baseline, minBurstBytes)
}

// Advance refills the buckets up to now, for a baseline in bytes per second. Call it before the other methods.
func (l *Limiter) Advance(now time.Time, baseline int64) {
	isNew, previousCapacity := l.updated.IsZero(), l.getCapacity()
	l.baseline = float64(baseline)
	capacity := l.getCapacity()
	if isNew {
		l.updated, l.tokens, l.baselineTokens = now, capacity, baselineBurstShare*capacity
		l.id = rand.Uint64() | 1
		l.sourceID = l.id
	} else if capacity > previousCapacity {
		l.tokens += capacity - previousCapacity
		l.baselineTokens += baselineBurstShare * (capacity - previousCapacity)
	}
	seconds := max(now.Sub(l.updated).Seconds(), 0)
	l.tokens = min(l.tokens+seconds*refillFactor*l.baseline, capacity)
	l.baselineTokens = min(l.baselineTokens+seconds*baselineRefillFactor*l.baseline, baselineBurstShare*capacity)
	l.isOverLimit = l.isOverLimit && !l.IsFull()
	decay := math.Exp(-seconds / RateTimeConstant.Seconds())
	l.localRate *= decay
	// The coordinator's figure stands until the next renewal is overdue.
	if now.Sub(l.renewed) > maxRenewalInterval*3/2 {
		l.remoteRate *= decay
	}
	if seconds > 0 {
		l.updated = now
	}
}

// GetState returns this node's view of the tenant.
func (l *Limiter) GetState() State {
	return State{Tokens: l.tokens, BaselineTokens: l.baselineTokens, Rate: l.localRate + l.remoteRate, CopyID: l.id}
}

// GetBaselineMultiple returns the tenant's recent cluster-wide rate as a multiple of its baseline.
func (l *Limiter) GetBaselineMultiple() float64 { return l.GetState().Rate / l.baseline }

// GetLocalShare returns the fraction of the tenant's recent bytes that this node has admitted.
func (l *Limiter) GetLocalShare() float64 { return l.localRate / max(l.GetState().Rate, 1) }

// Burst describes a tenant that sends more than its baseline.
type Burst struct {
	_ struct{} `cbor:",toarray"`
	// IsActive means that the tenant's pushes may be delayed, and IsAboveBaseline that they may be refused too.
	IsActive, IsAboveBaseline bool
	BaselineMultiple          float64
}

// GetBurst returns the zero value unless the tenant is bursting.
func (l *Limiter) GetBurst() Burst {
	deficit := baselineBurstShare*l.getCapacity() - l.baselineTokens
	isStarting := deficit > max(burstStartSeconds*l.baseline, minBurstStartBytes) && l.GetBaselineMultiple() > baselineRefillFactor
	if l.baselineTokens > 0 && !isStarting {
		return Burst{}
	}
	return Burst{IsActive: true, IsAboveBaseline: l.baselineTokens <= 0, BaselineMultiple: l.GetBaselineMultiple()}
}

// IsFull reports whether a new Limiter would admit no more than this one.
func (l *Limiter) IsFull() bool { return l.tokens >= l.getCapacity() }

// Check returns a status.RateLimited error if a push must be refused now.
func (l *Limiter) Check() error {
	if l.tokens > 0 {
		return nil
	}
	return l.refusePush(0)
}

// CheckBackdated is Check for a decoded push of byteCount bytes that has no current line. It leaves currentShare of the tokens to other
// pushes, so that agents that return with a backlog do not delay the tenant's live lines.
func (l *Limiter) CheckBackdated(byteCount int64) error {
	// A push of any size is admitted while the bucket is nearly full.
	minTokens := min(currentShare*l.getCapacity()+float64(byteCount), (1-currentShare)*l.getCapacity())
	if l.tokens > minTokens {
		return nil
	}
	return l.refusePush(minTokens)
}

// refusePush returns the error of a push that needs more than minTokens.
func (l *Limiter) refusePush(minTokens float64) error {
	l.hasUnreportedRefusal = true
	l.isOverLimit = true
	seconds := min((minTokens-l.tokens)/(refillFactor*l.baseline), time.Hour.Seconds())
	return &status.Error{Code: status.RateLimited, RetryAfter: time.Duration(seconds * float64(time.Second)), Cause: fmt.Errorf(
		"rate limit exceeded: the limit is %.0f bytes per second, %d times the baseline of %.0f; nothing of this push was stored",
		BurstFactor*l.baseline, BurstFactor, l.baseline)}
}

// Offer records that the tenant sent byteCount bytes to this node, whether or not they are admitted.
func (l *Limiter) Offer(byteCount int64) {
	l.consumeTokens(Report{OfferedBytes: byteCount})
	l.unreported.OfferedBytes += byteCount
}

// Charge records that this node admitted byteCount bytes.
func (l *Limiter) Charge(byteCount int64) {
	l.consumeTokens(Report{AdmittedBytes: byteCount})
	l.unreported.AdmittedBytes += byteCount
	l.localRate += float64(byteCount) / RateTimeConstant.Seconds()
}

// Refund returns the tokens of an earlier Offer and Charge.
func (l *Limiter) Refund(byteCount int64) {
	l.Offer(-byteCount)
	l.consumeTokens(Report{AdmittedBytes: -byteCount})
	l.unreported.AdmittedBytes -= byteCount
}

// consumeTokens bounds the deficit of the second bucket, so that a tenant is within its baseline soon after a burst ends. The
// bound is at least the bytes of report, or a burst in rare, large pushes would be within the baseline before each.
func (l *Limiter) consumeTokens(report Report) {
	offeredBytes := float64(report.OfferedBytes)
	l.tokens -= float64(report.AdmittedBytes)
	l.baselineTokens = max(l.baselineTokens-offeredBytes, min(-2*l.baseline, -offeredBytes, l.baselineTokens))
}

// IsRenewalDue reports whether the coordinator should hear from this node.
func (l *Limiter) IsRenewalDue() bool {
	isStale := l.GetState().Rate > maxLeaseBytes && l.updated.Sub(l.renewed) > maxRenewalInterval
	byteCount := max(l.unreported.OfferedBytes, l.unreported.AdmittedBytes)
	return l.hasUnreportedRefusal || byteCount > l.lease || -l.unreported.AdmittedBytes > l.lease || byteCount > 0 && isStale
}

// NeedsRefresh reports whether a push of byteCount exceeds every lease, while this copy is too old to know the tenant's tokens.
// Each node would otherwise admit one such push from a full copy of its own.
func (l *Limiter) NeedsRefresh(byteCount int64) bool {
	return byteCount > maxLeaseBytes && l.updated.Sub(l.renewed) > maxRenewalInterval
}

// GetEmptyReport returns a report without bytes, which only asks for the coordinator's State.
func (l *Limiter) GetEmptyReport() Report {
	if !l.isOverLimit {
		return Report{}
	}
	return Report{SourceID: l.sourceID, Tokens: l.tokens}
}

// BeginRenewal returns the report for the coordinator. It is not repeated if the renewal fails.
func (l *Limiter) BeginRenewal() (report Report) {
	report = l.GetEmptyReport()
	report.OfferedBytes, report.AdmittedBytes = l.unreported.OfferedBytes, l.unreported.AdmittedBytes
	l.unreported, l.hasUnreportedRefusal = Report{}, false
	l.sourceID = l.id
	return report
}

// ServeRenewal, on the coordinator, applies the report of another distributor.
func (l *Limiter) ServeRenewal(report Report) State {
	l.consumeTokens(report)
	l.limitTokens(report)
	l.remoteRate += float64(max(report.AdmittedBytes, 0)) / RateTimeConstant.Seconds()
	return l.GetState()
}

// limitTokens lowers the tokens to those of report, if they are from another copy. It reports whether it has.
func (l *Limiter) limitTokens(report Report) (isLowered bool) {
	// A deficit may be that of a push that failed with the former coordinator, which nobody refunds.
	tokens := max(report.Tokens, 0)
	if isLowered = report.SourceID != 0 && report.SourceID != l.id && tokens < l.tokens; isLowered {
		l.tokens = tokens
	}
	return isLowered
}

// ApplyForwardedReport applies the GetEmptyReport of a node that has forwarded a push, and will adopt this copy. The next
// renewal passes it on, since the coordinator may have a full copy too. It applies only once, because a report can include
// bytes that this copy has yet to hear of, and would then count twice.
func (l *Limiter) ApplyForwardedReport(report Report) {
	if !l.isOverLimit && report.SourceID != l.sourceID && l.limitTokens(report) {
		l.isOverLimit, l.sourceID = true, report.SourceID
	}
}

// AdoptState adopts the state of a node that knows more of the tenant's traffic, and takes a new lease as one of distributorCount distributors.
func (l *Limiter) AdoptState(state State, distributorCount int) {
	l.tokens, l.baselineTokens = state.Tokens, state.BaselineTokens
	l.sourceID = state.CopyID
	l.consumeTokens(l.unreported)
	l.remoteRate = max(state.Rate-l.localRate, 0)
	l.lease = int64(min(leasedShare*max(state.Tokens, 0)/float64(distributorCount), maxLeaseBytes))
	l.renewed = l.updated
}
