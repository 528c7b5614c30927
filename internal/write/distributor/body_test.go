package distributor

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/push"
)

// pacedReader yields remainingBytes at bytesPerSecond.
type pacedReader struct{ remainingBytes, bytesPerSecond int }

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	count := min(len(buffer), r.remainingBytes, 64<<10)
	time.Sleep(time.Duration(count) * time.Second / time.Duration(r.bytesPerSecond))
	r.remainingBytes -= count
	return count, nil
}

// runWithUploads runs test in virtual time, on a node with the smallest memory limit.
func runWithUploads(t *testing.T, test func(*testing.T, *Distributor)) {
	manager := memory.NewManager(256 << 20)
	defer manager.Close()
	synctest.Test(t, func(t *testing.T) {
		test(t, &Distributor{config: Config{Memory: manager}})
		if actual, _ := manager.GetUsage(memory.PushBody); actual != 0 {
			t.Errorf("expected no reserved bytes after the uploads, actual %d", actual)
		}
	})
}

func uploadBody(t *testing.T, d *Distributor, tenant string, reader pacedReader, isChunked bool) error {
	return readBody(t, d, Request{Tenant: tenant, ContentLength: int64(reader.remainingBytes), Body: &reader}, isChunked)
}

func readBody(t *testing.T, d *Distributor, request Request, isChunked bool) error {
	if isChunked {
		request.ContentLength = -1
	}
	body := d.newPushBody(request)
	defer body.release()
	_, err := body.readAll(t.Context(), request)
	return err
}

func TestConcurrentUploadsBeyondTheMemoryAllFinish(t *testing.T) {
	for _, test := range []struct{ uploadCount, bodyBytes int }{{300, 1 << 20}, {40, 4 << 20}, {3, push.MaxBodyBytes}} {
		for _, isChunked := range []bool{false, true} {
			runWithUploads(t, func(t *testing.T, d *Distributor) {
				var uploads sync.WaitGroup
				for index := range test.uploadCount {
					uploads.Go(func() {
						if err := uploadBody(t, d, fmt.Sprint(index), pacedReader{test.bodyBytes, 50 << 20}, isChunked); err != nil {
							t.Errorf("%+v, isChunked %t: %v", test, isChunked, err)
						}
					})
				}
				uploads.Wait()
			})
		}
	}
}

// After a pause, all agents send at once over links of their own, and resend after a refusal.
func TestUploadsRecoverFromABacklog(t *testing.T) {
	const agentCount, period = 300, 24 * time.Second
	runWithUploads(t, func(t *testing.T, d *Distributor) {
		var agents sync.WaitGroup
		start := time.Now()
		for index := range agentCount {
			agents.Go(func() {
				for _, offset := range []time.Duration{0, period + period*time.Duration(index)/agentCount} {
					time.Sleep(time.Until(start.Add(offset)))
					for uploadBody(t, d, fmt.Sprint(index), pacedReader{1 << 20, 2 << 20}, true) != nil {
						if time.Since(start) > period {
							t.Errorf("agent %d is refused %s after the pause", index, time.Since(start))
							return
						}
						time.Sleep(time.Second)
					}
				}
			})
		}
		agents.Wait()
	})
}

func TestSlowUploadsOfOneTenantDelayNoOtherTenant(t *testing.T) {
	for _, isChunked := range []bool{false, true} {
		runWithUploads(t, func(t *testing.T, d *Distributor) {
			var uploads sync.WaitGroup
			for range 16 {
				uploads.Go(func() { _ = uploadBody(t, d, "slow", pacedReader{6 << 20, 200 << 10}, isChunked) })
			}
			for range 30 {
				time.Sleep(time.Second)
				start := time.Now()
				if err := uploadBody(t, d, "other", pacedReader{4 << 20, 40 << 20}, isChunked); err != nil || time.Since(start) > time.Second {
					t.Errorf("isChunked %t: error %v after %s", isChunked, err, time.Since(start))
				}
			}
			uploads.Wait()
		})
	}
}

func TestUploadHoldsMemoryOnlyForArrivedBytes(t *testing.T) {
	runWithUploads(t, func(t *testing.T, d *Distributor) {
		const bytesPerSecond = 1 << 20
		var upload sync.WaitGroup
		upload.Go(func() { _ = uploadBody(t, d, "slow", pacedReader{10 * bytesPerSecond, bytesPerSecond}, false) })
		for seconds := int64(1); seconds < 10; seconds++ {
			time.Sleep(time.Second)
			if actual, _ := d.config.Memory.GetUsage(memory.PushBody); actual > seconds*bytesPerSecond+512<<10 {
				t.Errorf("after %d bytes, the upload holds %d", seconds*bytesPerSecond, actual)
			}
		}
		upload.Wait()
	})
}

func TestBodyIsJoinedFromItsSegments(t *testing.T) {
	for _, size := range []int{0, 1, initialBodyBytes, initialBodyBytes + 1, 3*maxSegmentBytes + 7} {
		expected := []byte(strings.Repeat("0123456", size/7+1)[:size])
		for _, contentLength := range []int64{int64(size), -1} {
			request := Request{ContentLength: contentLength, Body: iotest.HalfReader(bytes.NewReader(expected))}
			body := new(Distributor).newPushBody(request)
			if actual, err := body.readAll(t.Context(), request); err != nil || !bytes.Equal(expected, actual) {
				t.Errorf("ContentLength %d: expected %d bytes, actual %d and error %v", contentLength, size, len(actual), err)
			}
			body.release()
		}
	}
}

// Each record gets a copy of the resource's attribute, so the push expands beyond the first estimate.
func TestUnderestimatedPushAllocatesByItsRealSize(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	fmt.Fprintf(compressor, `{"resourceLogs":[{"resource":{"attributes":[{"key":"a","value":{"stringValue":%q}}]},"scopeLogs":[{"logRecords":[%s{}]}]}]}`,
		strings.Repeat("x", 2000), strings.Repeat("{},", 50))
	checkNoError(t, compressor.Close())
	node := startCluster(t, 3).getMembers()[0]
	const pushCount = 20
	allocatedBytes := memorytest.MeasureAllocatedBytes(t, func() {
		for range pushCount {
			request := newRequest(compressed.Bytes())
			request.Format, request.Encoding = push.OTLPJSON, push.Gzip
			_, err := node.Push(t.Context(), request)
			checkNoError(t, err)
		}
	})
	if actual := allocatedBytes / pushCount; actual > push.MaxBodyBytes/2 {
		t.Errorf("a push of %d bytes allocates %d", compressed.Len(), actual)
	}
}

func TestUploadsOfSeveralTenantsFinishWhileASlowTenantHoldsTheOverflow(t *testing.T) {
	for _, isSlowChunked := range []bool{false, true} {
		for _, isChunked := range []bool{false, true} {
			runWithUploads(t, func(t *testing.T, d *Distributor) {
				var slowUploads, uploads sync.WaitGroup
				for range 10 {
					slowUploads.Go(func() {
						for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(time.Second) {
							body := io.MultiReader(&pacedReader{2 << 20, 100 << 20}, &pacedReader{6 << 20, 200 << 10})
							_ = readBody(t, d, Request{Tenant: "slow", ContentLength: 8 << 20, Body: body}, isSlowChunked)
						}
					})
				}
				for range 20 {
					time.Sleep(time.Second)
					for index := range 4 {
						uploads.Go(func() {
							if err := uploadBody(t, d, fmt.Sprint(index), pacedReader{4 << 20, 12 << 20}, isChunked); err != nil {
								t.Errorf("isSlowChunked %t, isChunked %t: %v", isSlowChunked, isChunked, err)
							}
						})
					}
					uploads.Wait()
				}
				slowUploads.Wait()
			})
		}
	}
}
