package admission

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait"
	"ringlog/internal/wait/waittest"
)

func TestNodeRefusesForTheLateQueriesOfOtherNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	rings, nodes := ring.NewStaticProvider(nil), ringtest.NewNodes(2*burstQueryCount)
	var controllers []*Controller
	for index, node := range nodes {
		server, client := transporttest.Start(t, node.ID)
		nodes[index].RPCAddress = server.GetAddress()
		controllers = append(controllers, NewClusterController(server, client, rings))
	}
	rings.Set(ringtest.NewRing(t, nodes))
	for _, controller := range controllers[1:] {
		if _, err := controller.Admit(t.Context(), "busy"); err != nil {
			t.Fatal(err)
		}
	}
	waittest.WaitUntil(t, time.Minute, "the first node refuses a query", func() bool {
		ctx, _ := controllers[0].Admit(t.Context(), "busy")
		defer MarkFinished(ctx)
		return !wait.Sleep(ctx, 500*time.Millisecond) && status.GetCode(context.Cause(ctx)) == status.RateLimited
	})
}
