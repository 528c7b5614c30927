package logs

import (
	"testing"

	"ringlog/internal/query/wire/wiretest"
)

func TestMessageEncodings(t *testing.T) {
	wiretest.RequireGoldenMessages(t, collectProcedure)
	wiretest.RequireGoldenMessages(t, reduceProcedure)
	wiretest.RequireGoldenMessages(t, windowProcedure)
	wiretest.RequireGoldenMessages(t, readProcedure)
	wiretest.RequireGoldenMessages(t, surveyProcedure)
}
