package distributor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"ringlog/internal/ingestrules"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/write/admission"
	"ringlog/internal/write/dailylimit"
)

const (
	// A push with rules counts as one byte for each ruleTimePerByte of its decoding, if that exceeds its size. A costly
	// rule thus makes its tenant a burst, whose pushes yield to those of all tenants within their baselines (I9).
	ruleTimePerByte = 50 * time.Nanosecond
	// The rate limit counts one in unstoredBytesDivisor of those bytes, or else the stored ones. So dropping the lines of
	// a burst ends its refusals, and the work for a tenant still has a bound.
	unstoredBytesDivisor = 10
	// dailyMarginSeconds of the highest rate and the whole allowance make up dailylimit.Limit.MarginBytes.
	dailyMarginSeconds = 6
)

var errCostlyRules = status.Errorf(status.RateLimited,
	"the tenant's ingestion_rules need too much CPU time for its pushes; simplify them; nothing of this push was stored")

// ruleDebt is a leaky bucket of the CPU time that a tenant's pushes have taken on this node beyond ruleTimePerByte. A
// window takes slow pushes for overload, and shrinks for all of its tenants, so a tenant in debt uses a separate one.
type ruleDebt struct{ repaymentTime time.Time }

// A debt shrinks by the time of 1/ruleDebtFactor of a core. A single stall of the process does not make it excessive.
const (
	ruleDebtFactor                 = 10
	excessiveRuleDebt, maxRuleDebt = 200 * time.Millisecond, 1500 * time.Millisecond
)

func (r *ruleDebt) addTime(now time.Time, excess time.Duration) {
	remaining := max(r.repaymentTime.Sub(now), 0) + ruleDebtFactor*max(excess, 0)
	r.repaymentTime = now.Add(min(remaining, ruleDebtFactor*maxRuleDebt))
}

func (r *ruleDebt) isExcessive(now time.Time) bool {
	return r.repaymentTime.After(now.Add(ruleDebtFactor * excessiveRuleDebt))
}

// compiledLimit caches the compiled form of a tenant's limit.
type compiledLimit[Value any] struct {
	latest atomic.Pointer[compiledValue[Value]]
}

type compiledValue[Value any] struct {
	encoded string
	value   *Value
}

// getValue returns nil if encoded is empty. An error is no fault of the push, which must not be stored without the limit.
func (c *compiledLimit[Value]) getValue(encoded string, compile func([]byte) (*Value, error)) (*Value, error) {
	if encoded == "" {
		return nil, nil
	}
	if latest := c.latest.Load(); latest != nil && latest.encoded == encoded {
		return latest.value, nil
	}
	value, err := compile([]byte(encoded))
	if err != nil {
		return nil, newUnavailableError(fmt.Errorf("compile the tenant's ingestion_rules or otlp_config: %w", err))
	}
	c.latest.Store(&compiledValue[Value]{encoded, value})
	return value, nil
}

// estimateDecodeMemory is push.EstimateMemory, with the redacted copies of a tenant that has rules.
func (j *pushJob) estimateDecodeMemory(sizeLimit int) int64 {
	if j.limits.IngestionRules != "" {
		return push.EstimateMemory(sizeLimit) + int64(sizeLimit)
	}
	return push.EstimateMemory(sizeLimit)
}

// decodePush decodes j under the tenant's otlp_config and ingestion_rules.
func (d *Distributor) decodePush(
	j *pushJob, decoder *push.Decoder, limits push.Limits, sizeLimit int, slot *sched.Slot,
) (batch push.Batch, err error) {
	if limits.OTLP, err = j.state.otlpConfig.getValue(string(j.limits.OTLPConfig), push.CompileOTLPConfig); err != nil {
		return push.Batch{}, err
	}
	if j.limits.IngestionRules == "" {
		return decoder.DecodeAttempt(&j.request, limits, sizeLimit, j.firstArrival)
	}
	rules, err := j.state.rules.getValue(string(j.limits.IngestionRules), ingestrules.Compile)
	if err != nil {
		return push.Batch{}, err
	}
	var secret string
	if d.config.GetRedactionSecret != nil {
		secret = d.config.GetRedactionSecret()
	}
	batch, result, err := rules.DecodePush(func(limits push.Limits) (push.Batch, error) {
		return decoder.DecodeAttempt(&j.request, limits, sizeLimit, j.firstArrival)
	}, j.request.Format, limits, sizeLimit, ingestrules.NewIdentityKey(secret, j.state.id))
	j.ruleEffects = result.Effects
	// admit counts the stored bytes. This also counts a push that has timed out in a rule.
	workBytes := max(result.PushedBytes, int64(slot.GetComputeTime()/ruleTimePerByte))
	d.withLimiter(j.state, time.Now(), func(limiter *admission.Limiter) {
		j.state.ruleDebt.addTime(time.Now(), time.Duration(workBytes-result.PushedBytes)*ruleTimePerByte)
		limiter.Offer(max(workBytes-batch.RawBytes, 0))
		limiter.Charge(max(workBytes/unstoredBytesDivisor-batch.RawBytes, 0))
		d.queueRenewalIfDue(j.state)
	})
	if errors.Is(err, context.DeadlineExceeded) && result.PushedBytes > 0 {
		err = newUnavailableError(fmt.Errorf("the push timed out in the tenant's ingestion_rules, after %s of CPU time: %w",
			slot.GetComputeTime().Round(time.Millisecond), context.DeadlineExceeded))
	}
	return batch, err
}

func (j *pushJob) getDailyLimit() dailylimit.Limit {
	marginBytes := dailyMarginSeconds * admission.BurstFactor * j.limits.BaselineBytesPerSecond
	return dailylimit.Limit{Tenant: j.state.id, MaxBytes: j.limits.MaxBytesPerDay, MarginBytes: max(marginBytes, push.MaxBodyBytes)}
}

// checkDailyLimit refuses j before it is decoded if its tenant has reached max_bytes_per_day.
func (d *Distributor) checkDailyLimit(ctx context.Context, j *pushJob) error {
	if j.limits.MaxBytesPerDay == 0 {
		return nil
	}
	err := d.dailyCounter.Check(ctx, j.getDailyLimit())
	if err != nil {
		d.countRefusal(causeDailyLimit)
		d.countUndecoded(j, outcomeRateLimited)
	}
	return err
}

// countLimitedPush counts the stored push j toward max_bytes_per_day, and the effects of the rules on it.
func (d *Distributor) countLimitedPush(ctx context.Context, j *pushJob) {
	if j.limits.MaxBytesPerDay > 0 && j.admittedBytes > 0 {
		d.dailyCounter.AddBytes(ctx, j.getDailyLimit(), j.admittedBytes)
	}
	if len(j.ruleEffects) > 0 && d.config.CountRuleEffects != nil {
		d.config.CountRuleEffects(j.state.id, j.ruleEffects)
	}
}

func (d *Distributor) findCoordinator(tenant string) (coordinator model.Peer, isRemote bool) {
	return d.findFirstAvailable(d.getDistributors(d.config.Rings.Current(), d.getTenant(tenant)).members)
}
