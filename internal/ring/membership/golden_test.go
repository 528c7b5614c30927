package membership

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
)

func TestMessages(t *testing.T) {
	goldentest.RequireMessage[versionMessage](t, "version.cbor")
	goldentest.RequireMessage[pollRequest](t, "poll-request.cbor")
	goldentest.RequireMessage[reportRequest](t, "report-request.cbor")
	goldentest.RequireMessage[controller.NodeStatus](t, "poll-response.cbor")
	goldentest.RequireMessage[ring.Transfer](t, "ring-transfer.cbor")
	goldentest.RequireMessage[NodeHealth](t, "health-response.cbor")
	goldentest.RequireMessage[probeResponse](t, "probe-response")
	goldentest.RequireMessage[probeBackRequest](t, "probe-back-request")
	goldentest.RequireMessage[probeBackResponse](t, "probe-back-response")
}
