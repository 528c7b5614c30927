package sched

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the state of each class.
func (s *Scheduler) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	for class := range classCount {
		describe := func(name, help string) prometheus.Opts {
			return prometheus.Opts{Name: "ringlog_scheduler_" + name, Help: help, ConstLabels: prometheus.Labels{"class": class.String()}}
		}
		factory.NewCounterFunc(prometheus.CounterOpts(describe("slot_seconds_total", "Time for which tasks held a CPU slot.")), func() float64 {
			return readClass(s, class, func(state *classState) float64 { return state.slotTime.Seconds() })
		})
		factory.NewCounterFunc(prometheus.CounterOpts(describe("wait_seconds_total", "Time for which tasks waited for a CPU slot.")), func() float64 {
			return readClass(s, class, func(state *classState) float64 { return state.waitTime.Seconds() })
		})
		factory.NewGaugeFunc(prometheus.GaugeOpts(describe("queue_delay_seconds", "Mean age of the tasks that wait for a CPU slot.")), func() float64 {
			return s.GetQueueDelay(class).Seconds()
		})
	}
}
