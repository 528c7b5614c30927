package transport_test

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSend reports the CPU time of both ends for one request and its 16-byte reply.
func BenchmarkSend(b *testing.B) {
	credentials := issueCredentials(b, "")
	for _, tlsConfig := range []*transport.TLSConfig{nil, newTLSConfig(credentials.Certificate, credentials)} {
		for _, size := range []int{2 << 10, 16 << 10} {
			for _, inFlight := range []int{1, 64} {
				b.Run(fmt.Sprintf("tls=%t/bytes=%d/in_flight=%d", tlsConfig != nil, size, inFlight), func(b *testing.B) {
					measureSend(b, tlsConfig, size, inFlight)
				})
			}
		}
	}
}

func measureSend(b *testing.B, tlsConfig *transport.TLSConfig, size, inFlight int) {
	server := startEchoServer(b, transport.ServerConfig{TLS: tlsConfig})
	client := transporttest.StartClient(b, transport.ClientConfig{TLS: tlsConfig})
	method := transport.Method{ID: 9, Class: transport.ClassWrite}
	server.HandleAsync(method, func(request []byte, reply func([]byte, error)) { reply(request[:16], nil) })
	payload := make([]byte, size)
	slots := make(chan struct{}, inFlight)
	done := func(_ []byte, err error) {
		if err != nil {
			b.Error(err)
		}
		<-slots
	}
	b.SetBytes(int64(size))
	b.ReportAllocs()
	start := getCPUTime(b)
	for b.Loop() {
		slots <- struct{}{}
		client.Send(server.GetPeer(), method, testTimeout, done, payload)
	}
	for range inFlight {
		slots <- struct{}{}
	}
	b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
}

// BenchmarkIdleConnection reports the heap and stack memory of both ends of a control connection. Run it with
// -benchtime=1000x.
func BenchmarkIdleConnection(b *testing.B) {
	getMemory := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties the pools.
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	server := startEchoServer(b, transport.ServerConfig{})
	start := getMemory()
	for b.Loop() {
		client := transporttest.StartClient(b, transport.ClientConfig{})
		if _, err := client.Call(b.Context(), server.GetPeer(), transport.Method{ID: methodEcho.ID}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric((getMemory()-start)/float64(b.N), "bytes/connection")
}
