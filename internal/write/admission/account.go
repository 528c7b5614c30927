// Package admission decides which pushes a cluster accepts: by each tenant's rate (Account), by overload (Window
// and Shedder), and by memory (MemoryBudget). It performs no I/O.
package admission

import (
	"fmt"
	"math"
	"time"

	"ringlog/internal/status"
)

const (
	// BurstFactor is the multiple of its baseline that a tenant may send indefinitely.
	BurstFactor = 10
	// refillFactor exceeds BurstFactor by 1%, so that the jitter of a sender at exactly the limit never accumulates.
	refillFactor = 1.01 * BurstFactor
	// burstSeconds of the limit, and at least minBurstBytes, may be sent at once. With refillFactor, at most 10.9
	// times the baseline is accepted in one minute.
	burstSeconds  = 4.5
	minBurstBytes = 4 << 20

	// A tenant is within its baseline while a second bucket holds tokens. That bucket pays for all offered bytes,
	// admitted or not, since under overload the queues hold even a tenfold burst to about its baseline. It refills at
	// baselineRefillFactor times the baseline, and holds baselineBurstShare of the first bucket's capacity.
	baselineRefillFactor = 1.25
	baselineBurstShare   = 0.5

	// A burst starts long before that bucket is empty: once it lacks burstStartSeconds of the baseline, and at least
	// minBurstStartBytes.
	burstStartSeconds  = 0.5
	minBurstStartBytes = 1 << 20

	// RateTimeConstant is the time constant of the exponential moving average in Balance.Rate.
	RateTimeConstant = time.Second

	// The leases of all distributors together hold leasedShare of the tokens, and one lease at most maxLeaseBytes.
	leasedShare   = 0.25
	maxLeaseBytes = 1 << 20
	// maxRenewalInterval is the longest time between the renewals of a tenant that sends over maxLeaseBytes a second.
	maxRenewalInterval = time.Second
)

// Balance is a tenant's cluster-wide admission state.
type Balance struct {
	_ struct{} `cbor:",toarray"`
	// Tokens is in bytes. A push of any size is admitted while it is positive, so it can become negative.
	Tokens float64
	// BaselineTokens is positive while the tenant is within its baseline.
	BaselineTokens float64
	// Rate is the recently admitted bytes per second.
	Rate float64
}

// Report is what a distributor tells the coordinator when it renews its lease.
type Report struct {
	_ struct{} `cbor:",toarray"`
	// OfferedBytes and AdmittedBytes count from the previous Report. A refund can make AdmittedBytes negative.
	OfferedBytes, AdmittedBytes int64
}

// Account is one node's copy of a tenant's Balance. It is not safe for concurrent use.
//
// One of the tenant's distributors, the coordinator, holds the authoritative copy. Every other distributor admits
// from its own copy, and holds a lease: a number of bytes that it may admit before it renews the lease by reporting
// them to the coordinator, which replies with its Balance. A late or lost renewal never causes a refusal; bytes that
// were admitted in excess become negative Tokens, which delay later pushes.
type Account struct {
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

func (a *Account) getCapacity() float64 {
	return max(burstSeconds*BurstFactor*a.baseline, minBurstBytes)
}

// Advance refills the buckets up to now, for a baseline in bytes per second. Call it before the other methods.
func (a *Account) Advance(now time.Time, baseline int64) {
	isNew, previousCapacity := a.updated.IsZero(), a.getCapacity()
	a.baseline = float64(baseline)
	capacity := a.getCapacity()
	if isNew {
		a.updated, a.tokens, a.baselineTokens = now, capacity, baselineBurstShare*capacity
	} else if capacity > previousCapacity {
		a.tokens += capacity - previousCapacity
		a.baselineTokens += baselineBurstShare * (capacity - previousCapacity)
	}
	seconds := max(now.Sub(a.updated).Seconds(), 0)
	a.tokens = min(a.tokens+seconds*refillFactor*a.baseline, capacity)
	a.baselineTokens = min(a.baselineTokens+seconds*baselineRefillFactor*a.baseline, baselineBurstShare*capacity)
	decay := math.Exp(-seconds / RateTimeConstant.Seconds())
	a.localRate *= decay
	// The coordinator's figure stands until the next renewal is overdue.
	if now.Sub(a.renewed) > maxRenewalInterval*3/2 {
		a.remoteRate *= decay
	}
	if seconds > 0 {
		a.updated = now
	}
}

// GetBalance returns this node's view of the tenant.
func (a *Account) GetBalance() Balance {
	return Balance{Tokens: a.tokens, BaselineTokens: a.baselineTokens, Rate: a.localRate + a.remoteRate}
}

// GetUsage returns the tenant's recent cluster-wide rate as a multiple of its baseline.
func (a *Account) GetUsage() float64 { return a.GetBalance().Rate / a.baseline }

// GetExcessUsage is GetUsage for a tenant above its baseline, and 0 for one within it.
func (a *Account) GetExcessUsage() float64 {
	if a.baselineTokens > 0 {
		return 0
	}
	return a.GetUsage()
}

// Burst describes a tenant that sends more than its baseline.
type Burst struct {
	_ struct{} `cbor:",toarray"`
	// IsActive means that the tenant's pushes may be delayed, and IsAboveBaseline that they may be refused too.
	IsActive, IsAboveBaseline bool
	// Usage is Account.GetUsage.
	Usage float64
}

// GetBurst returns the zero value unless the tenant is bursting.
func (a *Account) GetBurst() Burst {
	deficit := baselineBurstShare*a.getCapacity() - a.baselineTokens
	isStarting := deficit > max(burstStartSeconds*a.baseline, minBurstStartBytes) && a.GetUsage() > baselineRefillFactor
	if a.baselineTokens > 0 && !isStarting {
		return Burst{}
	}
	return Burst{IsActive: true, IsAboveBaseline: a.baselineTokens <= 0, Usage: a.GetUsage()}
}

// Merge combines b with the view that another node had age ago.
func (b Burst) Merge(other Burst, age time.Duration) Burst {
	return Burst{
		IsActive: b.IsActive || other.IsActive, IsAboveBaseline: b.IsAboveBaseline || other.IsAboveBaseline,
		Usage: max(b.Usage, other.Usage*math.Exp(-age.Seconds()/RateTimeConstant.Seconds())),
	}
}

// IsSettled reports whether a new Account would admit no more than this one.
func (a *Account) IsSettled() bool { return a.tokens >= a.getCapacity() }

// Check returns a status.RateLimited error if a push must be refused now. maxUsage is from Shedder.GetMaxUsage.
// backlogBytes is what the tenant has queued ahead of the push on this node.
func (a *Account) Check(maxUsage, backlogBytes float64) error {
	isWithinShare := a.GetUsage() <= maxUsage && backlogBytes <= targetLatency.Seconds()*maxUsage*a.baseline
	if a.tokens > 0 && (a.baselineTokens > 0 || isWithinShare) {
		return nil
	}
	a.hasUnreportedRefusal = true
	if a.tokens > 0 {
		return &status.Error{Code: status.RateLimited, RetryAfter: time.Second, Cause: fmt.Errorf(
			"the cluster is overloaded: the limit is temporarily %.0f bytes per second, %.1f times the baseline of %.0f; nothing of this push was stored",
			maxUsage*a.baseline, maxUsage, a.baseline)}
	}
	seconds := min(-a.tokens/(refillFactor*a.baseline), time.Hour.Seconds())
	return &status.Error{Code: status.RateLimited, RetryAfter: time.Duration(seconds * float64(time.Second)), Cause: fmt.Errorf(
		"rate limit exceeded: the limit is %.0f bytes per second, %d times the baseline of %.0f; nothing of this push was stored",
		BurstFactor*a.baseline, BurstFactor, a.baseline)}
}

// Offer records that the tenant sent byteCount bytes to this node, whether or not they are admitted.
func (a *Account) Offer(byteCount int64) {
	a.withdraw(Report{OfferedBytes: byteCount})
	a.unreported.OfferedBytes += byteCount
}

// Charge records that this node admitted byteCount bytes.
func (a *Account) Charge(byteCount int64) {
	a.withdraw(Report{AdmittedBytes: byteCount})
	a.unreported.AdmittedBytes += byteCount
	a.localRate += float64(byteCount) / RateTimeConstant.Seconds()
}

// Refund returns the tokens of an earlier Offer and Charge.
func (a *Account) Refund(byteCount int64) {
	a.Offer(-byteCount)
	a.withdraw(Report{AdmittedBytes: -byteCount})
	a.unreported.AdmittedBytes -= byteCount
}

// withdraw bounds the debt of the second bucket, so that a tenant is within its baseline soon after a burst ends.
func (a *Account) withdraw(report Report) {
	a.tokens -= float64(report.AdmittedBytes)
	a.baselineTokens = max(a.baselineTokens-float64(report.OfferedBytes), -2*a.baseline)
}

// IsRenewalDue reports whether the coordinator should hear from this node. While the node is overloaded, every
// offered byte makes it due.
func (a *Account) IsRenewalDue(isOverloaded bool) bool {
	isStale := a.GetBalance().Rate > maxLeaseBytes && a.updated.Sub(a.renewed) > maxRenewalInterval
	byteCount := max(a.unreported.OfferedBytes, a.unreported.AdmittedBytes)
	return a.hasUnreportedRefusal || byteCount > a.lease || byteCount > 0 && (isOverloaded || isStale)
}

// BeginRenewal returns the report for the coordinator. It is not repeated if the renewal fails.
func (a *Account) BeginRenewal() (report Report) {
	report, a.unreported, a.hasUnreportedRefusal = a.unreported, Report{}, false
	return report
}

// ServeRenewal, on the coordinator, applies the report of another distributor.
func (a *Account) ServeRenewal(report Report) Balance {
	a.withdraw(report)
	a.remoteRate += float64(max(report.AdmittedBytes, 0)) / RateTimeConstant.Seconds()
	return a.GetBalance()
}

// CompleteRenewal adopts the coordinator's balance, and takes a new lease as one of distributorCount distributors.
func (a *Account) CompleteRenewal(balance Balance, distributorCount int) {
	a.tokens, a.baselineTokens = balance.Tokens, balance.BaselineTokens
	a.withdraw(a.unreported)
	a.remoteRate = max(balance.Rate-a.localRate, 0)
	a.lease = int64(min(leasedShare*max(balance.Tokens, 0)/float64(distributorCount), maxLeaseBytes))
	a.renewed = a.updated
}
