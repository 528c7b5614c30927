package erasure

import (
	"testing"

	"ringlog/internal/goldentest"
)

func TestMessageFormats(t *testing.T) {
	goldentest.RequireMessage[diskTask](t, "disk_task.cbor")
	goldentest.RequireMessage[tenantTask](t, "tenant_task.cbor")
}
