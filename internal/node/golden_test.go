package node

import (
	"testing"

	"ringlog/internal/goldentest"
)

func TestMessages(t *testing.T) {
	goldentest.RequireMessage[noticesResponse](t, "notices-response")
	goldentest.RequireMessage[probeResponse](t, "probe-response")
	goldentest.RequireMessage[probeBackRequest](t, "probe-back-request")
	goldentest.RequireMessage[probeBackResponse](t, "probe-back-response")
}
