// Package objstore is a simulated object store: one bucket on a local directory, served through the subset of the S3
// API that Ringlog uses, with request accounting and fault injection.
package objstore

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ringlog/internal/bucket"
	"ringlog/internal/vfs"
)

// DefaultBucketName is the bucket of a local cluster.
const DefaultBucketName = "ringlog"

const maxKeyBytes = 1024

// Config configures a Server.
type Config struct {
	DataDirectory string
	BucketName    string
	// KeyPair is the only credential that the server accepts.
	KeyPair bucket.KeyPair
	Faults  Faults
}

// Server is the HTTP handler of the object store. Only GET /metrics and GET /ready need no signature.
type Server struct {
	config         Config
	store          *store
	storeID        string
	faults         atomic.Pointer[Faults]
	metricsHandler http.Handler
	requests       *prometheus.CounterVec
	bytes          *prometheus.CounterVec
}

// Open locks the data directory and loads its objects.
func Open(config Config) (*Server, error) {
	if err := config.Faults.validate(); err != nil {
		return nil, err
	}
	store, err := openStore(filepath.Join(config.DataDirectory, "objects"))
	if err != nil {
		return nil, err
	}
	storeID, err := vfs.GetFileIdentity(store.directory.Name())
	if err != nil {
		return nil, errors.Join(err, store.directory.Close())
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	server := &Server{
		config:         config,
		store:          store,
		storeID:        storeID,
		metricsHandler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_objstore_requests_total", Help: "Authenticated S3 requests, by the key's first path segment.",
		}, []string{"operation", "prefix"}),
		bytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_objstore_bytes_total", Help: "Object bytes stored or sent, by the key's first path segment.",
		}, []string{"operation", "prefix"}),
	}
	server.faults.Store(&config.Faults)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "ringlog_objstore_objects", Help: "Objects in the bucket."}, func() float64 {
		objectCount, _ := store.getUsage()
		return float64(objectCount)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "ringlog_objstore_stored_bytes", Help: "Total size of the objects."}, func() float64 {
		_, storedBytes := store.getUsage()
		return float64(storedBytes)
	})
	return server, nil
}

// Close releases the data directory.
func (s *Server) Close() error { return s.store.directory.Close() }

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/metrics":
		s.metricsHandler.ServeHTTP(writer, request)
	case "/ready":
		writer.WriteHeader(http.StatusOK)
	default:
		if err := s.serveSigned(writer, request); err != nil {
			writeError(writer, err)
		}
	}
}

// operationHandler serves one S3 operation, and returns the number of object bytes that it transferred.
type operationHandler func(writer http.ResponseWriter, request *http.Request, key string) (int64, error)

func (s *Server) serveSigned(writer http.ResponseWriter, request *http.Request) error {
	faults := s.faults.Load()
	isFaultsRequest := request.Method == http.MethodPut && request.URL.Path == faultsPath
	now := time.Now()
	if !isFaultsRequest {
		now = now.Add(faults.ClockOffset)
	}
	writer.Header().Set("Date", now.UTC().Format(http.TimeFormat))
	if err := verifySignature(request, s.config.KeyPair, now); err != nil {
		return err
	}
	writer.Header().Set(bucket.StoreIDHeader, s.storeID)
	if isFaultsRequest {
		return s.replaceFaults(request)
	}
	bucketName, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if bucketName != s.config.BucketName {
		return newS3Error(http.StatusNotFound, "NoSuchBucket", "bucket %q does not exist; this server has %q", bucketName, s.config.BucketName)
	}
	operation, handler := s.selectHandler(request, key)
	if handler == nil {
		return newS3Error(http.StatusNotImplemented, "NotImplemented", "the supported operations are GetObject, HeadObject, PutObject, DeleteObject and ListObjectsV2")
	}
	if operation == "list" {
		key = request.URL.Query().Get("prefix")
	}
	if len(key) > maxKeyBytes || !utf8.ValidString(key) {
		return newS3Error(http.StatusBadRequest, "InvalidArgument", "a key must be valid UTF-8 of at most %d bytes", maxKeyBytes)
	}
	prefix := key[:max(0, strings.IndexByte(key, '/'))]
	s.requests.WithLabelValues(operation, prefix).Inc()

	if err := faults.delayAndDrawError(); err != nil {
		return err
	}
	isReplyLost := rand.Float64() < faults.LostReplyRate
	if isReplyLost {
		writer = discardingWriter{}
	}
	byteCount, err := handler(writer, request, key)
	s.bytes.WithLabelValues(operation, prefix).Add(float64(byteCount))
	if isReplyLost {
		panic(http.ErrAbortHandler)
	}
	return err
}

func (s *Server) selectHandler(request *http.Request, key string) (operation string, handler operationHandler) {
	parameters := request.URL.Query()
	// The AWS SDKs add x-id, the name of the operation. Any other parameter on an object selects a subresource.
	parameters.Del("x-id")
	switch {
	case key == "" && request.Method == http.MethodGet && parameters.Get("list-type") == "2" && parameters.Get("delimiter") == "":
		return "list", s.listObjects
	case key == "" || len(parameters) > 0 || request.Header.Get("X-Amz-Copy-Source") != "":
		return "", nil
	case request.Method == http.MethodGet, request.Method == http.MethodHead:
		return strings.ToLower(request.Method), s.getObject
	case request.Method == http.MethodPut:
		return "put", s.putObject
	case request.Method == http.MethodDelete:
		return "delete", s.deleteObject
	}
	return "", nil
}
