package controller_test

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/ring/controller"
)

func TestOnlyNewSmallTenantsShareARingChange(t *testing.T) {
	c := startSettledCluster(t, 12)
	c.baselines = controller.Baselines{Default: 4 << 20, Tenants: map[string]int64{}}
	addSmallTenants := func(count int) {
		for range count {
			c.baselines.Tenants[fmt.Sprint(len(c.baselines.Tenants))] = 1
		}
	}
	waitForShardSize := func(tenant string, expected int) {
		c.runUntil("the shard size of "+tenant, 5*time.Second, func() bool { return c.ring.GetWritePlacement().GetShardSize(tenant) == expected })
		c.runUntilSettled(12, 5*time.Second)
	}
	addSmallTenants(100)
	waitForShardSize("other", 6)
	addSmallTenants(10)
	c.assertUnchangedFor(time.Minute)
	addSmallTenants(1)
	waitForShardSize("100", 3)
	c.baselines.Tenants["large"] = 1 << 40
	waitForShardSize("large", 12)
	c.baselines.Tenants["large"] = 1
	waitForShardSize("large", 3)
	delete(c.baselines.Tenants, "0")
	waitForShardSize("0", 6)
}
