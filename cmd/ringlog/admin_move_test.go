package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/bench/objstore/objstoretest"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

type servedBucket struct {
	*bucket.Client
	config bucket.Config
	server *httptest.Server
}

// startBucket serves an empty bucket that accepts only the key pair in credentialsFile.
func startBucket(t *testing.T, credentialsFile string) servedBucket {
	handler := objstoretest.NewHandler(t, credentialsFile)
	// Tests close the server, so no other test may get its port.
	listener, err := net.Listen("tcp", clustertest.FindFreeAddress(t))
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	config := bucket.Config{URL: bucket.FormatURL("logs", server.URL), CredentialsFile: credentialsFile}
	client, err := bucket.Open(config)
	require.NoError(t, err)
	return servedBucket{client, config, server}
}

// testMove has the bucket of a cluster, and an empty one with the same credentials.
type testMove struct {
	*testing.T
	former, target servedBucket
	clusterID      string
}

func newTestMove(t *testing.T) testMove {
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	m := testMove{T: t, former: startBucket(t, credentialsFile), target: startBucket(t, credentialsFile)}
	cluster, err := identity.Load(t.Context(), m.former.Client, "")
	require.NoError(t, err)
	m.clusterID = cluster.ID
	return m
}

// copyObjects copies the objects under prefix to the target, and returns their keys.
func (m testMove) copyObjects(prefix string) (keys []string) {
	require.ErrorIs(m.T, m.former.List(m.Context(), prefix, func(info bucket.ObjectInfo) error {
		keys = append(keys, info.Key)
		data, _, err := m.former.Get(m.Context(), info.Key, "")
		return errors.Join(err, m.target.Put(m.Context(), info.Key, data))
	}), nil)
	return keys
}

func (b servedBucket) runRebind(t *testing.T, arguments ...string) error {
	return b.runAdmin(t, io.Discard, append([]string{"rebind", "--force"}, arguments...)...)
}

func (b servedBucket) runAdmin(t *testing.T, errorOutput io.Writer, arguments ...string) error {
	command := newAdminCommand()
	command.SetOut(io.Discard)
	command.SetErr(errorOutput)
	command.SetArgs(append(arguments, "--bucket", b.config.URL, "--bucket-credentials-file", b.config.CredentialsFile))
	return command.ExecuteContext(t.Context())
}

// startLeaseRenewal writes the lease as a running controller does, until the test ends.
func startLeaseRenewal(t *testing.T, store bucket.Bucket) {
	var renewal sync.WaitGroup
	t.Cleanup(renewal.Wait)
	renewal.Go(func() {
		for wait.Sleep(t.Context(), 50*time.Millisecond) {
			// A canceled request could outlast the server. The next renewal repeats a failed one.
			_ = store.Put(context.WithoutCancel(t.Context()), ring.LeaseKey, []byte(rand.Text()))
		}
	})
}

// writeUnboundIdentity writes the identity of the first release.
func writeUnboundIdentity(t *testing.T, store bucket.Bucket, clusterID string) {
	require.NoError(t, store.Put(t.Context(), "cluster/id.json", fmt.Appendf(nil, `{"format":1,"id":%q}`, clusterID)))
}

// loadIdentity performs the step by which each node accepts or refuses the bucket.
func (b servedBucket) loadIdentity(t *testing.T) error {
	_, err := identity.Load(t.Context(), b.Client, "")
	return err
}

// startProxy returns the bucket b at another URL. Its requests first pass intercept, which returns a status code, or 0 to forward them.
func (b servedBucket) startProxy(t *testing.T, intercept func(*http.Request) int) servedBucket {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if statusCode := intercept(request); statusCode != 0 {
			writer.WriteHeader(statusCode)
			return
		}
		b.server.Config.Handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	proxied := b
	proxied.config.URL = bucket.FormatURL("logs", server.URL)
	return proxied
}

// openShardedBucket returns the bucket whose endpoints are those of shards.
func openShardedBucket(t *testing.T, shards ...servedBucket) servedBucket {
	var endpoints []string
	for _, shard := range shards {
		parsed, err := url.Parse(shard.config.URL)
		require.NoError(t, err)
		endpoints = append(endpoints, parsed.Query().Get("endpoint"))
	}
	config := bucket.Config{URL: bucket.FormatURL("logs", endpoints...), CredentialsFile: shards[0].config.CredentialsFile}
	client, err := bucket.Open(config)
	require.NoError(t, err)
	return servedBucket{Client: client, config: config}
}

func TestReadingCommandsAcceptEndpointsThatCannotBeProbed(t *testing.T) {
	slowtest.SkipIfShort(t)
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	first, second := startBucket(t, credentialsFile), startBucket(t, credentialsFile)
	require.NoError(t, openShardedBucket(t, first, second).loadIdentity(t))
	requireReadAccess := func(alias servedBucket) {
		t.Helper()
		var output strings.Builder
		require.NoError(t, alias.runAdmin(t, &output, "auth", "get"))
		if !strings.Contains(output.String(), "Warning: ") {
			t.Errorf("expected a warning, actual output %q", &output)
		}
		require.NoError(t, alias.runAdmin(t, io.Discard, "token", "list"))
		require.ErrorContains(t, alias.runAdmin(t, io.Discard, "repair-ring"), "pass --confirm")
	}
	refuseWrites := func(request *http.Request) int {
		if request.Method == http.MethodPut {
			return http.StatusForbidden
		}
		return 0
	}
	requireReadAccess(openShardedBucket(t, first.startProxy(t, refuseWrites), second.startProxy(t, refuseWrites)))

	forwardAll := func(*http.Request) int { return 0 }
	alias := openShardedBucket(t, first.startProxy(t, forwardAll), second.startProxy(t, forwardAll))
	first.server.Close()
	second.server.Close()
	requireReadAccess(alias)
	knownbug.Expect(t, "Changes through new names of several endpoints can be refused", "not all endpoints could be tested", func() error {
		err := alias.runAdmin(t, io.Discard, "token", "create", "--scope", "operator")
		if err != nil {
			require.ErrorIs(t, err, identity.ErrUnprovenEndpoints)
		}
		return err
	})
}

func TestRebindOfACopyNeedsALostOriginalAndAConfirmation(t *testing.T) {
	slowtest.SkipIfShort(t)
	m := newTestMove(t)
	m.copyObjects("")
	require.ErrorContains(t, m.target.runRebind(t, "--confirm"), "still answers")
	m.former.server.Close()
	require.ErrorContains(t, m.target.runRebind(t), "its completeness is unknown")
	require.ErrorIs(t, m.target.loadIdentity(t), bucket.ErrUnsafe)
	require.NoError(t, m.target.runRebind(t, "--confirm"))
	require.NoError(t, m.target.loadIdentity(t))
}

func TestCommandsRefuseTheFormerBucketUntilTheMoveIsAbandoned(t *testing.T) {
	slowtest.SkipIfShort(t)
	m, ctx := newTestMove(t), t.Context()
	cluster, err := identity.Load(ctx, m.former.Client, "")
	require.NoError(t, err)
	token, _, err := tenant.NewRegistry(m.former.Client).CreateToken(ctx, "acme", []tenant.Scope{tenant.ScopeRead}, "")
	require.NoError(t, err)
	stored, statusErr := identity.ReadStatus(ctx, m.former.Client)
	location, err := m.target.ReadLocation(ctx)
	require.NoError(t, errors.Join(statusErr, err, identity.MarkMoved(ctx, m.former.Client, stored.Binding, location)))

	require.ErrorContains(t, m.former.runAdmin(t, io.Discard, "token", "revoke", token.ID), "has moved")
	require.ErrorContains(t, cluster.Verify(ctx, m.former.Client), "has moved")
	require.ErrorContains(t, m.former.runRebind(t), "abandons the move")
	require.ErrorIs(t, m.former.loadIdentity(t), bucket.ErrUnsafe)
	require.NoError(t, m.former.runRebind(t, "--confirm"))
	require.NoError(t, m.former.loadIdentity(t))

	require.NoError(t, m.former.Put(ctx, "cluster/id.json", []byte("corrupt")))
	require.NoError(t, m.former.runAdmin(t, io.Discard, "token", "list"))
}

func TestCommandsRefuseAURLWithACopyOfOneEndpoint(t *testing.T) {
	slowtest.SkipIfShort(t)
	// One of the two endpoints has cluster/id.json.
	for movedIndex := range 2 {
		credentialsFile := filepath.Join(t.TempDir(), "credentials")
		shards := []servedBucket{startBucket(t, credentialsFile), startBucket(t, credentialsFile)}
		m := testMove{T: t, former: openShardedBucket(t, shards...)}
		require.NoError(t, m.former.loadIdentity(t))
		replaced := shards[movedIndex]
		shards[movedIndex] = startBucket(t, credentialsFile)
		m.target = openShardedBucket(t, shards...)
		m.copyObjects("")
		require.ErrorIs(t, m.target.runRebind(t, "--confirm"), bucket.ErrUnsafe)
		require.ErrorIs(t, m.target.runAdmin(t, io.Discard, "token", "list"), bucket.ErrUnsafe)
		// The second time, the replaced endpoint is unreachable.
		for range 2 {
			for _, command := range []string{"token create --scope operator", "repair-settings --confirm", "repair-ring --rebuild --confirm"} {
				require.ErrorIs(t, m.target.runAdmin(t, io.Discard, strings.Fields(command)...), bucket.ErrUnsafe)
			}
			replaced.server.Close()
		}
	}
}

func TestMoveUsesTheCredentialsOfEachBucket(t *testing.T) {
	slowtest.SkipIfShort(t)
	m := newTestMove(t)
	m.target = startBucket(t, filepath.Join(t.TempDir(), "credentials"))
	_, err := ring.Write(t.Context(), m.former, ring.Stored{}, ringtest.NewRing(t, ringtest.NewNodes(3)))
	require.NoError(t, err)
	arguments := []string{"move", "--prepare", "--to", m.target.config.URL}
	require.ErrorIs(t, m.former.runAdmin(t, io.Discard, arguments...), bucket.ErrRejected)
	require.NoError(t, m.former.runAdmin(t, io.Discard, append(arguments, "--to-credentials-file", m.target.config.CredentialsFile)...))
	require.NoError(t, m.former.loadIdentity(t))
	require.ErrorContains(t, m.target.loadIdentity(t), "restore")
}
