package tenant

import (
	"strings"
	"testing"
)

func TestReceiverURLsAreValidatedAndPrintedWithoutPasswords(t *testing.T) {
	const text = "https://user:secret@a.invalid/prefix, http://b.invalid:9093"
	overrides, err := ParseAssignments([]string{"alertmanager_url=" + text})
	printed := overrides.FormatValues()["alertmanager_url"]
	if err != nil || overrides.AlertmanagerURLs != text || printed != "https://user:xxxxx@a.invalid/prefix,http://b.invalid:9093" {
		t.Errorf("expected both URLs without the password, actual %q and error %v", printed, err)
	}
	for _, invalid := range []string{"a.invalid:9093", "ftp://user:secret@a.invalid", "http://", "http://a.invalid,"} {
		if _, err := ParseOverrides([]byte("remote_write_url: '" + invalid + "'")); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: expected an error without the password, actual %v", invalid, err)
		}
	}
}
