package node

import (
	"testing"

	"ringlog/internal/goldentest"
)

func TestMessages(t *testing.T) {
	goldentest.RequireMessage[noticesResponse](t, "notices-response")
}
