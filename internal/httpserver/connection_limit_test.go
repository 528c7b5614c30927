package httpserver

import (
	"net"
	"path/filepath"
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/require"
)

func TestEncryptedConnectionsFitBesideTheMemoryBudget(t *testing.T) {
	const limitBytes = testConnectionLimit * memoryBytesPerConnection
	manager := memory.NewManager(limitBytes)
	defer manager.Close()
	certificateFile := filepath.Join(t.TempDir(), "tls.pem")
	writeCertificate(t, certificateFile)
	var connectionBytes int64
	listener, err := Listen(ListenConfig{
		Address: "127.0.0.1:0", CertificateFile: certificateFile, KeyFile: certificateFile, MemoryLimit: limitBytes, Logger: discardLogger,
		AddUnreservedBytes: func(size int64) { connectionBytes += size },
	})
	require.NoError(t, err)
	defer listener.Close()
	for range testConnectionLimit {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer socket.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		// As in a server, the read marks the connection as idle, so that a further one can replace it.
		go func() { _, _ = accepted.Read(make([]byte, 1)) }()
		if totalBytes := connectionBytes + manager.GetBudgetBytes(); totalBytes > limitBytes {
			t.Fatalf("the connections and the budget take %d bytes, and the limit is %d", totalBytes, limitBytes)
		}
	}
}
