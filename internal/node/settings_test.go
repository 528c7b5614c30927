package node

import (
	"testing"

	"ringlog/internal/goldentest"
)

func TestSettingsMessages(t *testing.T) {
	goldentest.RequireMessage[settingsRequest](t, "settings-request")
	goldentest.RequireMessage[settingsResponse](t, "settings-response")
}
