// Package wiretest pins the messages of a procedure.
package wiretest

import (
	"fmt"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/query/wire"
)

// RequireGoldenMessages is goldentest.RequireMessage for the request and the reply of procedure.
func RequireGoldenMessages[Parameters, Result any](t *testing.T, procedure wire.Procedure[Parameters, Result]) {
	t.Helper()
	goldentest.RequireMessage[wire.Request[Parameters]](t, fmt.Sprintf("method-%d.request", procedure))
	goldentest.RequireMessage[wire.Reply[Result]](t, fmt.Sprintf("method-%d.reply", procedure))
}
