package distributor

import (
	"time"

	"ringlog/internal/write/admission"
)

// A node in a large cluster hears about a tenant only every few seconds, and under overload not at all. The more harm an
// outdated report could do, the sooner it expires.
const (
	// refusalReportLifetime is how long a report lets the burst window refuse the tenant.
	refusalReportLifetime = 3 * time.Second
	// balanceReportLifetime is how long it lets this node route and admit by its balance.
	balanceReportLifetime = 10 * time.Second
	// delayReportLifetime is how long it keeps the tenant's pushes in the burst window.
	delayReportLifetime = time.Minute
)

// burstReport is a distributor's view of a bursting tenant, from the reply to a forwarded push or to a renewal.
type burstReport struct {
	burst   admission.Burst
	balance admission.Balance
	time    time.Time
}

func (s *tenantState) recordBurst(burst admission.Burst, balance admission.Balance, now time.Time) {
	if burst.IsActive {
		s.burstReport.Store(&burstReport{burst, balance, now})
	} else {
		s.burstReport.Store(nil)
	}
}

// getBurstBalance returns the balance in a recent report of a burst, or the zero value.
func (s *tenantState) getBurstBalance(now time.Time) admission.Balance {
	if report := s.burstReport.Load(); report != nil && now.Sub(report.time) < balanceReportLifetime {
		return report.balance
	}
	return admission.Balance{}
}

// getBurst combines this node's view of the tenant with the last report.
func (d *Distributor) getBurst(state *tenantState, now time.Time) (burst admission.Burst) {
	d.withAccount(state, now, func(account *admission.Account) { burst = account.GetBurst() })
	report := state.burstReport.Load()
	if report == nil || now.Sub(report.time) >= delayReportLifetime {
		return burst
	}
	reported, age := report.burst, now.Sub(report.time)
	reported.IsAboveBaseline = reported.IsAboveBaseline && age < refusalReportLifetime
	return burst.Merge(reported, age)
}
