package control

import (
	"testing"

	"ringlog/internal/goldentest"
)

func TestStatusMatchesItsGoldenFile(t *testing.T) {
	goldentest.RequireMessage[Status](t, "status.cbor")
}
