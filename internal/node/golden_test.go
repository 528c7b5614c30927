package node

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/replica"
)

func TestMessages(t *testing.T) {
	goldentest.RequireMessage[noticesResponse](t, "notices-response")
	goldentest.RequireMessage[replica.NoticeReport](t, "notice-report")
}
