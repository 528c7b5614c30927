package httpserver

import (
	"encoding/binary"
	"io"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"

	"ringlog/internal/require"
)

// net/http keeps a buffer for the largest frame of each connection until that is closed.
func TestHTTP2ClientsMustSendSmallFrames(t *testing.T) {
	const settingMaxFrameSize, frameHeaderBytes, settingBytes = 5, 9, 6
	socket, err := net.Dial("tcp", startServer(t, "").Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	_, err = io.WriteString(socket, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	require.NoError(t, err)
	header := make([]byte, frameHeaderBytes)
	_, err = io.ReadFull(socket, header)
	require.NoError(t, err)
	settings := make([]byte, binary.BigEndian.Uint32(header)>>8)
	_, err = io.ReadFull(socket, settings)
	require.NoError(t, err)
	values := map[uint16]uint32{}
	for ; len(settings) > 0; settings = settings[settingBytes:] {
		values[binary.BigEndian.Uint16(settings)] = binary.BigEndian.Uint32(settings[2:])
	}
	if actual := values[settingMaxFrameSize]; actual != 16<<10 {
		t.Errorf("SETTINGS_MAX_FRAME_SIZE is %d, expected the protocol's minimum of 16,384", actual)
	}
}

func TestOpenConnectionsShrinkTheCache(t *testing.T) {
	certificateFile := filepath.Join(t.TempDir(), "tls.pem")
	writeCertificate(t, certificateFile)
	for file, expectedBytes := range map[string]int64{"": cleartextConnectionBytes, certificateFile: encryptedConnectionBytes} {
		var unreservedBytes atomic.Int64
		listener, err := Listen(ListenConfig{
			Address: "127.0.0.1:0", CertificateFile: file, KeyFile: file, MemoryLimit: 1 << 30, Logger: discardLogger,
			AddUnreservedBytes: func(size int64) { unreservedBytes.Add(size) },
		})
		require.NoError(t, err)
		defer listener.Close()
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer socket.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		if actual := unreservedBytes.Load(); actual != expectedBytes {
			t.Errorf("an open connection shrinks %d bytes, expected %d", actual, expectedBytes)
		}
		// An evicted connection is closed again by the server.
		accepted.Close()
		findConnection(accepted).Close()
		if actual := unreservedBytes.Load(); actual != 0 {
			t.Errorf("a closed connection shrinks %d bytes, expected 0", actual)
		}
	}
}
