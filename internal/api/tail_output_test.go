package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
)

type hijackableRecorder struct {
	*httptest.ResponseRecorder
	connection net.Conn
}

func (r hijackableRecorder) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return r.connection, bufio.NewReadWriter(bufio.NewReader(r.connection), bufio.NewWriter(r.connection)), nil
}

func TestPingWaitsForAClientAsLongAsAMessage(t *testing.T) {
	for pause, expectedError := range map[time.Duration]error{tailWriteTimeout / 2: nil, 2 * tailWriteTimeout: io.EOF} {
		synctest.Test(t, func(t *testing.T) {
			serverEnd, clientEnd := net.Pipe()
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			request.Header = http.Header{
				"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"AAAAAAAAAAAAAAAAAAAAAA=="},
			}
			connection, err := websocket.Accept(&tailOutput{ResponseWriter: hijackableRecorder{httptest.NewRecorder(), serverEnd}}, request, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = connection.CloseNow() }()
			go func() { _ = connection.Ping(t.Context()) }()
			time.Sleep(pause)
			if _, err := clientEnd.Read(make([]byte, 100)); err != expectedError { //nolint:errorlint // net.Pipe does not wrap io.EOF.
				t.Errorf("pause of %s: expected the error %v, actual %v", pause, expectedError, err)
			}
		})
	}
}
