package distributor

import (
	"testing"

	"ringlog/internal/goldentest"
)

func TestMessages(t *testing.T) {
	goldentest.RequireMessage[forwardHeader](t, "forward-header")
	goldentest.RequireMessage[forwardResponse](t, "forward-response")
	goldentest.RequireMessage[renewalRequest](t, "renewal-request")
	goldentest.RequireMessage[renewalResponse](t, "renewal-response")
}
