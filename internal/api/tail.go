package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/http"
	"strings"
	"time"

	"github.com/coder/websocket"

	"ringlog/internal/query/control"
	"ringlog/internal/query/tail"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

const (
	// A browser cannot set the headers of a WebSocket handshake, so it sends their values as subprotocols. The values
	// after the two prefixes are in base64url without padding.
	tailSubprotocol           = "ringlog.v1"
	categorizeSubprotocol     = "ringlog." + categorizeLabelsFlag
	tenantSubprotocolPrefix   = "ringlog.tenant."
	tokenSubprotocolPrefix    = "ringlog.token."
	webSocketSubprotocolField = "Sec-WebSocket-Protocol"

	resumeParameter = "resume_from"
	// tailCursorHeader lets a client resume a connection that ended before its first frame.
	tailCursorHeader = "X-Ringlog-Tail-Cursor"

	pingInterval = 3 * time.Second
	// tailWriteTimeout is how long a client may take to read one message.
	tailWriteTimeout = time.Minute
	// A larger message from the client than maxClientMessageBytes closes the connection with the code 1009.
	maxClientMessageBytes = 32 << 10
	// minClientMessageInterval bounds the CPU time that the client's messages take, which no scheduler charges.
	minClientMessageInterval = time.Millisecond
	// maxCloseReasonBytes is the limit of RFC 6455.
	maxCloseReasonBytes = 123
)

// applySubprotocols sets the headers that the subprotocols of a handshake stand for.
func applySubprotocols(header http.Header) error {
	for _, protocol := range splitHeaderValues(header, webSocketSubprotocolField) {
		switch {
		case protocol == categorizeSubprotocol:
			header.Add(encodingFlagsHeader, categorizeLabelsFlag)
		case strings.HasPrefix(protocol, tokenSubprotocolPrefix):
			token, err := decodeSubprotocolValue(protocol, tokenSubprotocolPrefix)
			if err != nil {
				return err
			}
			header.Set("Authorization", "Bearer "+token)
		case strings.HasPrefix(protocol, tenantSubprotocolPrefix):
			tenantID, err := decodeSubprotocolValue(protocol, tenantSubprotocolPrefix)
			if err != nil {
				return err
			}
			// The value is added, not set, so that a client cannot replace the tenant that a gateway has set.
			if header.Get(tenantHeader) != tenantID {
				header.Add(tenantHeader, tenantID)
			}
		}
	}
	return nil
}

func decodeSubprotocolValue(protocol, prefix string) (string, error) {
	value, err := base64.RawURLEncoding.DecodeString(protocol[len(prefix):])
	if err != nil {
		return "", status.Errorf(status.InvalidArgument, "the subprotocol %sVALUE needs VALUE in base64url without padding", prefix)
	}
	return string(value), nil
}

func (s *server) serveTail(writer http.ResponseWriter, request *http.Request) error {
	if err := applySubprotocols(request.Header); err != nil {
		return err
	}
	authorization := &tenantAuthorization{scope: tenant.ScopeRead}
	if err := authorization.authorizeRequest(&s.Access, request); err != nil {
		return err
	}
	request, err := authorization.bindRequest(request)
	if err != nil {
		return err
	}
	if err := s.Clock.WaitUntilTrusted(request.Context()); err != nil {
		return err
	}
	var opened *tail.Tail
	err = s.admitRead(false, s.controlQuery(getActor(request), control.PriorityNormal, func(writer http.ResponseWriter, request *http.Request, tenantID string) (err error) {
		opened, err = s.openTail(writer, request, tenantID)
		return err
	}))(writer, request, authorization.token.Tenant)
	if err != nil {
		return err
	}
	defer opened.Close()
	// This check is the last one, so that a plain request shows why a browser's handshake was refused.
	if !strings.EqualFold(request.Header.Get("Upgrade"), "websocket") {
		return status.Errorf(status.InvalidArgument,
			"%s is a WebSocket endpoint, but the request has no header 'Upgrade: websocket'", request.URL.Path)
	}
	writer.Header().Set(tailCursorHeader, opened.GetStartCursor())
	// Accept refuses an Origin that differs from Host, and writes its own error responses.
	output := &tailOutput{ResponseWriter: writer}
	if connection, err := websocket.Accept(output, request, &websocket.AcceptOptions{Subprotocols: []string{tailSubprotocol}}); err == nil {
		s.runTail(request, authorization, connection, output, opened)
	}
	return nil
}

func (s *server) openTail(writer http.ResponseWriter, request *http.Request, tenantID string) (*tail.Tail, error) {
	parameters := s.parseParameters(writer, request)
	tailRequest := tail.Request{
		Tenant: tenantID, Query: parameters.getQuery(),
		Start: parameters.getTime("start", parameters.getTimeBefore(parameters.now, defaultQueryRange)),
		Limit: parameters.getInteger("limit", defaultLogLimit, 1), Delay: parameters.getDuration("delay_for", 0),
	}
	tailRequest.IsResumable = request.URL.Query().Has(resumeParameter)
	if cursor := parameters.values.Get(resumeParameter); cursor != "0" {
		tailRequest.ResumeFrom = cursor
	}
	if tailRequest.ResumeFrom == "" {
		// The client has derived start from its own clock, and some time ago.
		parameters.err = cmp.Or(parameters.err, control.CheckRange(request.Context(), tailRequest.Start, parameters.now-int64(time.Minute)))
	}
	if parameters.err != nil {
		return nil, parameters.err
	}
	// The tail opens before the upgrade, so that it covers whatever the client pushes after the handshake.
	return s.Tails.Open(request.Context(), tailRequest)
}

// runTail sends the messages of opened until the client disconnects or an error closes the connection.
func (s *server) runTail(request *http.Request, authorization *tenantAuthorization, connection *websocket.Conn, output *tailOutput, opened *tail.Tail) {
	// The end of a context that a read or write uses closes the connection without a reason.
	connectionContext, endConnection := context.WithCancel(context.WithoutCancel(request.Context()))
	defer endConnection()
	go func() {
		defer endConnection()
		discardMessages(connectionContext, connection)
	}()
	ctx, cancel := context.WithCancelCause(connectionContext)
	defer cancel(nil)
	go func() { cancel(s.monitorTail(ctx, request, connection)) }()

	isCategorized := requestsCategorizedLabels(request)
	isResumable := request.URL.Query().Has(resumeParameter)
	opened.Disconnect = endConnection
	err := opened.Run(ctx, func(message tail.Message) error {
		writeContext, cancelWrite := context.WithTimeout(connectionContext, tailWriteTimeout)
		defer cancelWrite()
		// The message was read before this check, so it has no line that was pushed after a confirmed revocation.
		if err := s.Access.reauthorizeTail(writeContext, request, authorization); err != nil {
			return err
		}
		message, err := opened.OmitDeleted(ctx, message)
		if err != nil {
			return err
		}
		fragments, err := connection.Writer(writeContext, websocket.MessageText)
		if err != nil {
			return err
		}
		stream := &jsonStream{output: writerFunc(func(data []byte) (int, error) {
			if err := output.waitForWrites(writeContext); err != nil {
				return 0, err
			}
			return fragments.Write(data)
		})}
		stream.writeTailMessage(message, isCategorized, isResumable)
		stream.flush()
		// After a failed write, the message must not be completed.
		if err := output.waitForWrites(writeContext); err != nil {
			return err
		}
		return fragments.Close()
	})
	reason := err.Error()
	// An error means that the connection is already closed.
	_ = connection.Close(websocket.StatusInternalError, strings.ToValidUTF8(reason[:min(len(reason), maxCloseReasonBytes)], ""))
}

// discardMessages ignores the client's messages, such as keepalives, until the connection ends. Its reads also handle the
// client's control frames.
func discardMessages(ctx context.Context, connection *websocket.Conn) {
	connection.SetReadLimit(maxClientMessageBytes)
	for {
		if _, _, err := connection.Read(ctx); err != nil || !wait.Sleep(ctx, minClientMessageInterval) {
			return
		}
	}
}

// monitorTail sends pings, which keep proxies from closing an idle connection, until the request loses its authorization.
func (s *server) monitorTail(ctx context.Context, request *http.Request, connection *websocket.Conn) error {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		_, err := s.Access.authorizeTenant(request.WithContext(ctx), tenant.ScopeRead)
		if err != nil && (status.GetCode(err) == status.Unauthenticated || status.GetCode(err) == status.PermissionDenied) {
			return err
		}
		// A late pong is not an error: tailWriteTimeout and TCP detect a client that is gone. The library closes the
		// connection if the context ends during the write, so a ping gets as much time as a message.
		go func() {
			pingContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), tailWriteTimeout)
			defer cancel()
			_ = connection.Ping(pingContext)
		}()
	}
}
