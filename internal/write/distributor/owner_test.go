package distributor

import (
	"context"
	"testing"

	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

func TestPushThatStallsAcrossAChangeOfTheOwnerStoresNothing(t *testing.T) {
	const authorizedVersion, resumedVersion = 1, 3
	c := startCluster(t, 12)
	sender, settings := c.getNonMember(), &fakeSettings{}
	settings.version.Store(authorizedVersion - 1)
	for _, node := range c.nodes {
		node.config.Settings = settings
		node.config.CheckOwnerUnchanged = func(_ string, version uint64) error {
			settings.version.Store(resumedVersion)
			checkEqual(t, uint64(authorizedVersion), version)
			return status.Errorf(status.Unavailable, "the owner has changed")
		}
	}
	ctx := tenant.WithReauthorization(t.Context(), func(context.Context) error {
		settings.version.Store(authorizedVersion)
		return nil
	})
	_, err := sender.Push(ctx, newRequest(encodeBody([]string{"line"}, "web")))
	checkEqual(t, status.Unavailable, status.GetCode(err))
	checkEqual(t, 0, len(c.readLines()))
}
