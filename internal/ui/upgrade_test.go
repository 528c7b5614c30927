package ui

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"ringlog/internal/require"
)

// A balancer may send each further request to a node of another release, which has other modules under the same URLs.
func TestPageLoadsTheScriptsOfItsOwnRelease(t *testing.T) {
	response := httptest.NewRecorder()
	ServeFile(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), "")
	require.Equal(t, http.StatusOK, response.Code)
	html := response.Body.String()
	forbiddenPattern := regexp.MustCompile(`(?m)<script[^>]* src=.*|rel="stylesheet".*|^(import|export) .*|<!--.*`)
	if match := forbiddenPattern.FindString(html); match != "" {
		t.Errorf("the page has %q, expected no further file and no syntax that an inline script forbids", match)
	}
	require.Equal(t, 1, strings.Count(html, "</script"))
	for _, match := range regexp.MustCompile(`= (modules\.\w+);`).FindAllStringSubmatchIndex(html, -1) {
		if name := html[match[2]:match[3]]; !strings.Contains(html[:match[0]], name+" = {") {
			t.Errorf("%s is imported before it is defined, so the imports have a cycle", name)
		}
	}
}
