package node

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/transport"
)

func TestSettingsMessages(t *testing.T) {
	for name, message := range map[string]any{"request": settingsRequest{"0123456789abcdef"}, "response": settingsResponse{true}} {
		encoded, err := transport.Marshal(message)
		if err != nil {
			t.Fatal(err)
		}
		goldentest.RequireBytes(t, "settings-"+name+".cbor", encoded)
	}
}
