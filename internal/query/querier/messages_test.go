package querier

import (
	"fmt"
	"testing"

	"ringlog/internal/goldentest"
)

func (p procedure[Parameters, Result]) requireGoldenMessages(t *testing.T) {
	goldentest.RequireMessage[taskRequest[Parameters]](t, fmt.Sprintf("method-%d.request", p.method.ID))
	goldentest.RequireMessage[taskReply[Result]](t, fmt.Sprintf("method-%d.reply", p.method.ID))
}

func TestMessageEncodings(t *testing.T) {
	for _, registered := range procedures {
		registered.(interface{ requireGoldenMessages(*testing.T) }).requireGoldenMessages(t)
	}
}
