package tenant

import (
	"strings"
	"testing"
)

func TestReceiverURLsAreValidatedAndPrintedWithoutPasswords(t *testing.T) {
	const text = "https://user:secret@a.invalid/prefix, http://b.invalid:9093,http://secret@c.invalid?token=secret"
	overrides, err := ParseAssignments([]string{"alertmanager_url=" + text})
	printed := overrides.FormatValues()["alertmanager_url"]
	if err != nil || overrides.AlertmanagerURLs != text || printed != "https://xxxxx@a.invalid/prefix,http://b.invalid:9093,http://xxxxx@c.invalid?xxxxx" {
		t.Errorf("expected all URLs without their secrets, actual %q and error %v", printed, err)
	}
	for _, invalid := range []string{"a.invalid:9093", "ftp://user:secret@a.invalid", "http://", "http://a.invalid,", printed} {
		if _, err := ParseOverrides([]byte("remote_write_url: '" + invalid + "'")); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: expected an error without the password, actual %v", invalid, err)
		}
	}
}
