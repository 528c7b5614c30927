package metrics

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/query/wire/wiretest"
)

func TestMessageEncodings(t *testing.T) {
	wiretest.RequireGoldenMessages(t, scanProcedure)
	wiretest.RequireGoldenMessages(t, probeProcedure)
	wiretest.RequireGoldenMessages(t, tableProcedure)
	goldentest.RequireMessage[subqueryParameters](t, "method-425.parameters")
}
