package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"

	"ringlog/internal/status"
)

func TestIncompleteFormBodyIsRetryable(t *testing.T) {
	for _, readError := range []error{io.ErrUnexpectedEOF, os.ErrDeadlineExceeded} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", iotest.ErrReader(readError))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		if err := newAdmissionServer(t).parseParameters(httptest.NewRecorder(), request).err; status.GetCode(err) != status.Unavailable {
			t.Errorf("after %v, the error is %v with status %d; expected 503", readError, err, status.GetCode(err))
		}
	}
}
