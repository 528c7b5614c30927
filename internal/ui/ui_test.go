package ui

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestServeFile(t *testing.T) {
	mux := http.NewServeMux()
	serveFile := func(writer http.ResponseWriter, request *http.Request) { ServeFile(writer, request, "") }
	mux.HandleFunc(PagePattern, serveFile)
	mux.HandleFunc(AssetPattern, serveFile)
	for _, testCase := range []struct {
		path                string
		expectedStatus      int
		expectedContentType string
	}{
		{"/?query=x", http.StatusOK, "text/html"},
		{"/static/main.js", http.StatusOK, "text/javascript"},
		{"/static/style.css", http.StatusOK, "text/css"},
		{"/static/icon.svg", http.StatusOK, "image/svg+xml"},
		{"/static/missing.js", http.StatusNotFound, "text/plain"},
		{"/static/..%2fui.go", http.StatusBadRequest, "text/plain"},
	} {
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, testCase.path, nil))
		contentType := recorder.Header().Get("Content-Type")
		if recorder.Code != testCase.expectedStatus || !strings.HasPrefix(contentType, testCase.expectedContentType) {
			t.Errorf("%s: expected %d %s, actual %d %s",
				testCase.path, testCase.expectedStatus, testCase.expectedContentType, recorder.Code, contentType)
		}
		if actual := recorder.Header().Get("Content-Security-Policy"); !strings.HasPrefix(actual, "default-src 'none';") {
			t.Errorf("%s: Content-Security-Policy is %q", testCase.path, actual)
		}
	}
}
