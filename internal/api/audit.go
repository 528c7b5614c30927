package api

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const maxAuditedBodyBytes = 4096

// getActor names the credential of a request that was authorized.
func getActor(request *http.Request) string {
	_, credential, _ := getCredential(request) // The authorization has refused a malformed header.
	if credential == "" {
		return "anonymous"
	}
	if id, isToken := tenant.ParseTokenID(credential); isToken {
		return "token:" + id
	}
	return "operator-token-file"
}

// recordingBody keeps the first maxAuditedBodyBytes that are read.
type recordingBody struct {
	io.ReadCloser
	prefix bytes.Buffer
}

func (b *recordingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.prefix.Write(buffer[:min(count, maxAuditedBodyBytes-b.prefix.Len())])
	return count, err
}

// auditChange calls serve. Unless request only reads, it then writes the audit log, whatever the log level.
func (s *server) auditChange(request *http.Request, tenantID string, serve func() error) error {
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		return serve()
	}
	body := &recordingBody{ReadCloser: request.Body}
	request.Body = body
	err := serve()
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("actor", getActor(request), "tenant", tenantID, "remote_address", request.RemoteAddr, "method", request.Method,
		"url", request.URL.RequestURI(), "body", body.prefix.String(), "status", status.GetHTTPStatus(err))
	_ = s.Logger.Handler().Handle(request.Context(), record) // There is no other place to report a failure of the log.
	return err
}
