package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

func TestReadThatOutlastsItsAuthorizationSendsNothing(t *testing.T) {
	for name, respond := range map[string]handler{
		"body": func(writer http.ResponseWriter, request *http.Request) error {
			return writeJSON(writer, request, "secret")
		},
		"several chunks": func(writer http.ResponseWriter, request *http.Request) error {
			_, err := writer.Write(make([]byte, 3*scheduledChunkBytes))
			return err
		},
		"status": func(writer http.ResponseWriter, _ *http.Request) error {
			writeJSONText(writer, http.StatusBadRequest, "secret")
			return nil
		},
		"invalid":   func(http.ResponseWriter, *http.Request) error { return status.Errorf(status.InvalidArgument, "secret") },
		"not found": func(http.ResponseWriter, *http.Request) error { return status.Errorf(status.NotFound, "secret") },
	} {
		t.Run(name, func(t *testing.T) {
			var revocation error
			ctx := tenant.WithReauthorization(t.Context(), func(context.Context) error { return revocation })
			recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
			request.Header.Set("Accept-Encoding", "gzip")
			err := newTestQueryHandler(newAdmissionServer(t), func(writer http.ResponseWriter, request *http.Request, _ string) error {
				revocation = status.Errorf(status.Unauthenticated, "the token is revoked")
				return respond(writer, request)
			})(recorder, request, "acme")
			require.Equal(t, status.Unauthenticated, status.GetCode(err))
			require.Equal(t, 0, recorder.Body.Len()+len(recorder.Header()))
			require.Equal(t, http.StatusOK, recorder.Code)
		})
	}
}
