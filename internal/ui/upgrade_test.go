package ui

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"ringlog/internal/knownbug"
)

// A balancer may send each further request to a node of another release, which has other modules under the same URLs.
func TestPageLoadsTheScriptsOfItsOwnRelease(t *testing.T) {
	response := httptest.NewRecorder()
	ServeFile(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), "")
	if response.Code != http.StatusOK {
		t.Fatalf("the page has the status %d, expected 200", response.Code)
	}
	knownbug.Expect(t, "The web page does not start behind a balancer during an upgrade", "names no release", func() error {
		if match := regexp.MustCompile(`<script[^>]* src="(static/\w+\.js)"`).FindStringSubmatch(response.Body.String()); match != nil {
			return fmt.Errorf("the URL %s names no release", match[1])
		}
		return nil
	})
}
