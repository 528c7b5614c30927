package distributor

import (
	"time"

	"ringlog/internal/write/admission"
)

// baselineUsage is the usage of a tenant that sends exactly its baseline.
const baselineUsage = 1

// checkAdmission refuses a push before any CPU is spent on it.
func (d *Distributor) checkAdmission(j *pushJob) (err error) {
	now := time.Now()
	maxUsage := d.shedder.GetMaxUsage(now)
	d.withAccount(j.state, now, func(*admission.Account) {
		if err = j.state.checkRate(now, maxUsage, 0); err != nil {
			d.offerUndecoded(j, maxUsage, err)
		}
	})
	return err
}

// checkWaiting is checkAdmission for a push that waits behind others of its tenant, at the limit maxUsage.
func (d *Distributor) checkWaiting(j *pushJob, maxUsage float64) (err error) {
	now := time.Now()
	d.withAccount(j.state, now, func(*admission.Account) {
		err = j.state.checkRate(now, maxUsage, j.state.expandBytes(j.state.waitingBodyBytes.Load()))
		d.offerUndecoded(j, maxUsage, err)
	})
	return err
}

// checkRate returns the refusal of the account, or a recent one of a distributor. It requires s.mutex.
func (s *tenantState) checkRate(now time.Time, maxUsage float64, backlogBytes int64) error {
	s.lastUsed = now
	err := s.account.Check(maxUsage, float64(backlogBytes))
	if refusal := s.refusal.Load(); err == nil && refusal != nil && now.Before(refusal.expiry) {
		return refusal.err
	}
	return err
}

// offerUndecoded counts the estimated size of j as offered, and as refused unless refusal is nil. It requires state.mutex.
func (d *Distributor) offerUndecoded(j *pushJob, maxUsage float64, refusal error) {
	estimatedBytes := j.state.expandBytes(j.bodyBytes)
	j.offer(estimatedBytes)
	if refusal != nil {
		d.countBytes(j.state, outcomeRefused, estimatedBytes)
	}
	d.queueRenewalIfDue(j.state, maxUsage)
}

// expandBytes returns the size of the entries in bodyBytes, as the tenant's previous push suggests it. It requires s.mutex.
func (s *tenantState) expandBytes(bodyBytes int64) int64 {
	return int64(float64(bodyBytes) * s.expansion)
}

func (j *pushJob) estimateRawBytes() int64 {
	j.state.mutex.Lock()
	defer j.state.mutex.Unlock()
	return j.state.expandBytes(j.bodyBytes)
}

// offer counts the push as rawBytes of offered load, replacing any earlier estimate. It requires state.mutex.
func (j *pushJob) offer(rawBytes int64) {
	j.state.account.Offer(rawBytes - j.offeredBytes)
	j.offeredBytes = rawBytes
}

// admit charges a decoded push, or refuses it. It returns the tenant's cluster-wide rate and its excess usage.
func (d *Distributor) admit(j *pushJob, rawBytes int64) (rate, excessUsage float64, err error) {
	now := time.Now()
	maxUsage := d.shedder.GetMaxUsage(now)
	d.withAccount(j.state, now, func(account *admission.Account) {
		j.state.expansion = float64(rawBytes) / float64(j.bodyBytes)
		if err = account.Check(maxUsage, 0); err == nil {
			account.Charge(rawBytes)
			j.chargedBytes = rawBytes
		} else {
			d.countBytes(j.state, outcomeRefused, rawBytes)
		}
		j.offer(rawBytes)
		d.queueRenewalIfDue(j.state, maxUsage)
		rate, excessUsage = account.GetBalance().Rate, account.GetExcessUsage()
	})
	// The rate of an account decays between the few pushes that a delegate sees.
	return max(rate, j.state.getBurstBalance(now).Rate), excessUsage, err
}

// refund reverses this node's charge for a push that another node, or the client's resend, is charged for.
func (d *Distributor) refund(j *pushJob) {
	d.withAccount(j.state, time.Now(), func(account *admission.Account) {
		account.Refund(j.chargedBytes)
		j.chargedBytes = 0
	})
}
