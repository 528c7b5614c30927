package bench

import (
	"math"
	"testing"
	"time"

	"ringlog/internal/bench/workload"
)

func TestChosenTenantBurstsAtTheMultipleOfItsOwnRate(t *testing.T) {
	const burstTenant = 10
	preset, _ := workload.GetPreset("test-scale")
	r, err := newRun(Config{Workload: preset.Config, Window: time.Second, Target: TargetConfig{System: SystemRinglog},
		Load:  LoadConfig{LinesPerSecond: 1000, Duration: time.Minute, Concurrency: 1},
		Noise: NoiseConfig{BurstMultiple: 10, BurstTenantCount: 1, BurstTenant: burstTenant}})
	if err != nil {
		t.Fatal(err)
	}
	for index := range 100 {
		if push, _ := r.newPush(burstFlow, index, time.Now()); push.Tenant != burstTenant {
			t.Fatalf("burst push %d has tenant %d, expected %d", index, push.Tenant, burstTenant)
		}
	}
	ordinaryRate := r.getPushRate(ordinaryFlow) * r.load.GetShare(burstTenant)
	if multiple := 1 + r.getPushRate(burstFlow)/ordinaryRate; math.Abs(multiple-10) > 1e-9 {
		t.Errorf("the tenant sends %v times its ordinary rate, expected 10", multiple)
	}
}
