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
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

func requireErrorIs(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

type servedBucket struct {
	*bucket.Client
	config bucket.Config
	server *httptest.Server
}

// startBucket serves an empty bucket that accepts only the key pair in credentialsFile.
func startBucket(t *testing.T, credentialsFile string) servedBucket {
	keyPair, err := objstore.LoadOrCreateKeyPair(credentialsFile)
	requireErrorIs(t, err, nil)
	handler, err := objstore.Open(objstore.Config{DataDirectory: t.TempDir(), BucketName: "logs", KeyPair: keyPair})
	requireErrorIs(t, err, nil)
	// Tests close the server, so no other test may get its port.
	listener, err := net.Listen("tcp", clustertest.FindFreeAddress(t))
	requireErrorIs(t, err, nil)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(func() { server.Close(); handler.Close() })
	config := bucket.Config{URL: bucket.FormatURL("logs", server.URL), CredentialsFile: credentialsFile}
	client, err := bucket.Open(config)
	requireErrorIs(t, err, nil)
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
	requireErrorIs(t, err, nil)
	m.clusterID = cluster.ID
	return m
}

// copyObjects copies the objects under prefix to the target, and returns their keys.
func (m testMove) copyObjects(prefix string) (keys []string) {
	requireErrorIs(m.T, m.former.List(m.Context(), prefix, func(info bucket.ObjectInfo) error {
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

func requireErrorContains(t *testing.T, actual error, expected string) {
	t.Helper()
	if actual == nil || !strings.Contains(actual.Error(), expected) {
		t.Fatalf("expected an error with %q, actual %v", expected, actual)
	}
}

// outputCallback is an io.Writer that passes each message to itself.
type outputCallback func(message string)

func (c outputCallback) Write(data []byte) (int, error) {
	c(string(data))
	return len(data), nil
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

// registerNodes writes a ring of three nodes that have recorded no stop.
func registerNodes(t *testing.T, store bucket.Bucket) (starts []ring.Start, clusterID string) {
	nodes := ringtest.NewNodes(3)
	for _, node := range nodes {
		start := ring.Start{Node: node, Token: string(node.ID)}
		_, err := ring.Register(t.Context(), store, start)
		requireErrorIs(t, err, nil)
		starts = append(starts, start)
	}
	written := ringtest.NewRing(t, nodes)
	_, err := ring.Write(t.Context(), store, ring.Stored{}, written)
	requireErrorIs(t, err, nil)
	return starts, written.ClusterID
}

// writeUnboundIdentity writes the identity of the first release.
func writeUnboundIdentity(t *testing.T, store bucket.Bucket, clusterID string) {
	requireErrorIs(t, store.Put(t.Context(), "cluster/id.json", fmt.Appendf(nil, `{"format":1,"id":%q}`, clusterID)), nil)
}

// loadIdentity performs the step by which each node accepts or refuses the bucket.
func (b servedBucket) loadIdentity(t *testing.T) error {
	_, err := identity.Load(t.Context(), b.Client, "")
	return err
}

func TestIncompleteMoveIsRefusedBeforeAnyNodeStarts(t *testing.T) {
	putObject := func(key, content string) func(testMove) error {
		return func(m testMove) error { return m.former.Put(m.Context(), key, []byte(content)) }
	}
	var tokenID string
	for name, changeFormer := range map[string]func(testMove) error{
		"publication": func(m testMove) error {
			return catalog.NewStore(catalog.Config{Bucket: m.former.Client}).MarkPublished(m.Context(), 1, model.NewIDSet(model.ID{Sequence: 1}))
		},
		"revocation":               func(m testMove) error { return tenant.NewRegistry(m.former.Client).RevokeToken(m.Context(), tokenID) },
		"flush":                    putObject("level0/1/new", "lines"),
		"truncated data object":    putObject("tenants/acme/object", "version 1 in full"),
		"manifest of the old size": putObject("manifests/acme", "version 2"),
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMove(t)
			token, _, err := tenant.NewRegistry(m.former.Client).CreateToken(t.Context(), "acme", []tenant.Scope{tenant.ScopeRead}, "")
			requireErrorIs(t, errors.Join(err, putObject("tenants/acme/object", "version 1")(m), putObject("manifests/acme", "version 1")(m)), nil)
			tokenID = token.ID
			m.copyObjects("")
			requireErrorIs(t, changeFormer(m), nil)

			requireErrorIs(t, m.target.runRebind(t), identity.ErrIncompleteCopy)
			requireErrorIs(t, m.target.loadIdentity(t), bucket.ErrUnsafe)
			requireErrorIs(t, m.former.loadIdentity(t), nil)

			m.copyObjects("")
			requireErrorIs(t, m.former.Put(t.Context(), "unrelated", nil), nil)
			requireErrorIs(t, m.target.runRebind(t), nil)
			requireErrorIs(t, m.target.loadIdentity(t), nil)
		})
	}
}

func TestMoveThatDeletesTheFormerObjectsIsComparedWithTheRest(t *testing.T) {
	m := newTestMove(t)
	requireErrorIs(t, m.former.Put(t.Context(), "level0/1/object", []byte("lines")), nil)
	moveObjects := func(prefix string) {
		for _, key := range m.copyObjects(prefix) {
			requireErrorIs(t, m.former.Delete(t.Context(), key), nil)
		}
	}
	moveObjects("cluster/")
	requireErrorIs(t, m.target.runRebind(t), identity.ErrIncompleteCopy)
	moveObjects("")
	requireErrorIs(t, m.target.runRebind(t), nil)
}

func TestMoveIsComparedWithAFormerBucketThatHasOtherCredentials(t *testing.T) {
	m := newTestMove(t)
	m.target = startBucket(t, filepath.Join(t.TempDir(), "credentials"))
	m.copyObjects("")
	requireErrorIs(t, m.former.Put(t.Context(), "level0/1/object", []byte("lines")), nil)
	urlFlag, credentialsFlag := "--former-bucket="+m.former.config.URL, "--former-bucket-credentials-file="+m.former.config.CredentialsFile
	requireErrorIs(t, m.target.runRebind(t, urlFlag), bucket.ErrRejected)
	requireErrorIs(t, m.target.runRebind(t, credentialsFlag), identity.ErrIncompleteCopy)
	requireErrorIs(t, m.target.runRebind(t, urlFlag, credentialsFlag), identity.ErrIncompleteCopy)
	requireErrorIs(t, m.target.runRebind(t, "--former-bucket=none", credentialsFlag), nil)
}

func TestMoveWithoutAccessToTheFormerBucketNeedsTheStopOfEachIngester(t *testing.T) {
	m, ctx := newTestMove(t), t.Context()
	m.target = startBucket(t, filepath.Join(t.TempDir(), "credentials"))
	starts, _ := registerNodes(t, m.former.Client)
	m.copyObjects("")
	check := moveCheck{command: newAdminCommand(), store: m.target.Client, clusterID: m.clusterID}
	check.command.SetErr(io.Discard)
	for _, start := range starts {
		if err := check.run(ctx); err == nil || !strings.Contains(err.Error(), "records no stop of node "+string(start.Node.ID)) {
			t.Fatalf("expected a refusal that names node %s, actual error %v", start.Node.ID, err)
		}
		requireErrorIs(t, ring.WriteStop(ctx, m.target.Client, start, ring.Stop{}), nil)
	}
	requireErrorIs(t, check.run(ctx), nil)

	// The steps of earlier releases allow killed nodes, and a former bucket that is gone.
	m.copyObjects("ring/")
	requireErrorIs(t, check.run(ctx), bucket.ErrRejected)
	m.former.server.Close()
	requireErrorIs(t, check.run(ctx), nil)
}

func TestFormerBucketIsRefusedAfterAMove(t *testing.T) {
	m := newTestMove(t)
	m.copyObjects("")
	requireErrorIs(t, m.target.runRebind(t), nil)
	requireErrorIs(t, m.former.loadIdentity(t), bucket.ErrUnsafe)

	// A replication that is still active delivers the marker.
	if keys := m.copyObjects("cluster/moved-"); len(keys) != 1 {
		t.Fatalf("expected one marker, actual %q", keys)
	}
	requireErrorIs(t, m.target.loadIdentity(t), nil)

	requireErrorIs(t, m.former.runRebind(t), nil)
	requireErrorIs(t, m.former.loadIdentity(t), nil)
}

func TestFormerBucketIsRefusedAfterAMoveWithoutAccessToIt(t *testing.T) {
	m := newTestMove(t)
	m.target = startBucket(t, filepath.Join(t.TempDir(), "credentials"))
	m.copyObjects("")
	requireErrorIs(t, m.target.runRebind(t), nil)
	knownbug.Expect(t, "An old bucket that rebind cannot write still accepts nodes", func() error {
		err := m.former.loadIdentity(t)
		if err == nil {
			return errors.New("the former bucket was accepted")
		}
		requireErrorIs(t, err, bucket.ErrUnsafe)
		return nil
	})
}

func TestForcedMoveDoesNotRetireABucketWithRunningNodes(t *testing.T) {
	m := newTestMove(t)
	_, clusterID := registerNodes(t, m.former.Client)
	requireErrorIs(t, identity.Rebind(t.Context(), m.former.Client, clusterID), nil)
	m.copyObjects("")
	// The copy is current during the comparison, as a replica is.
	err := m.target.runAdmin(t, outputCallback(func(message string) {
		if strings.Contains(message, "that no node uses the bucket") {
			startLeaseRenewal(t, m.former.Client)
		}
	}), "rebind", "--force")
	requireErrorContains(t, err, "nodes run on the former bucket")
	requireErrorIs(t, m.former.loadIdentity(t), nil)
	requireErrorIs(t, m.target.loadIdentity(t), bucket.ErrUnsafe)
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

func TestMoveIsRefusedIfANodeStartsAfterTheComparison(t *testing.T) {
	m := newTestMove(t)
	m.copyObjects("")
	// The comparison lists versions/ last, and the check for running nodes then reads the ring.
	var isCompared atomic.Bool
	former := m.former.startProxy(t, func(request *http.Request) int {
		if request.URL.Query().Get("prefix") == "versions/" {
			isCompared.Store(true)
		}
		if strings.HasPrefix(request.URL.Path, "/logs/ring/") && isCompared.Swap(false) {
			if _, err := ring.Register(t.Context(), m.former.Client, ring.Start{Node: ringtest.NewNodes(1)[0], Token: rand.Text()}); err != nil {
				t.Error(err)
			}
		}
		return 0
	})
	requireErrorIs(t, m.target.runRebind(t, "--former-bucket", former.config.URL), identity.ErrIncompleteCopy)
	requireErrorIs(t, m.former.loadIdentity(t), nil)
}

func TestMoveToAReadOnlyBucketDoesNotRetireTheFormerOne(t *testing.T) {
	m := newTestMove(t)
	m.copyObjects("")
	target := m.target.startProxy(t, func(request *http.Request) int {
		if request.Method == http.MethodPut {
			return http.StatusForbidden
		}
		return 0
	})
	requireErrorContains(t, target.runRebind(t), "neither bucket was changed")
	requireErrorIs(t, m.former.loadIdentity(t), nil)
}

func TestRepeatedRebindDoesNotIgnoreTheFormerCredentials(t *testing.T) {
	m := newTestMove(t)
	m.target = startBucket(t, filepath.Join(t.TempDir(), "credentials"))
	m.copyObjects("")
	requireErrorIs(t, m.former.Put(t.Context(), "level0/1/object", []byte("lines")), nil)
	var output strings.Builder
	requireErrorIs(t, m.target.runAdmin(t, &output, "rebind", "--force"), nil)
	if expected := "--former-bucket '" + m.former.config.URL + "'"; !strings.Contains(output.String(), expected) {
		t.Errorf("expected a warning with %s, actual output %q", expected, &output)
	}
	credentialsFlag := "--former-bucket-credentials-file=" + m.former.config.CredentialsFile
	requireErrorContains(t, m.target.runRebind(t, credentialsFlag), "also pass --former-bucket URL")
	requireErrorIs(t, m.target.runRebind(t, credentialsFlag, "--former-bucket", m.former.config.URL), identity.ErrIncompleteCopy)
}

func TestMoveOfTheFirstReleaseNeedsTheFormerURL(t *testing.T) {
	m, ctx := newTestMove(t), t.Context()
	starts, clusterID := registerNodes(t, m.former.Client)
	writeUnboundIdentity(t, m.former.Client, clusterID)
	m.copyObjects("")
	for _, start := range starts {
		requireErrorIs(t, ring.WriteStop(ctx, m.former.Client, start, ring.Stop{}), nil)
	}
	var output strings.Builder
	check := moveCheck{command: newAdminCommand(), store: m.target.Client, clusterID: clusterID}
	check.command.SetErr(&output)
	requireErrorContains(t, check.run(ctx), "pass --former-bucket URL")
	requireErrorIs(t, m.target.runRebind(t, "--former-bucket", m.former.config.URL), identity.ErrIncompleteCopy)

	m.copyObjects("")
	requireErrorIs(t, check.run(ctx), nil)
	if !strings.Contains(output.String(), "Warning: the copy was not compared") {
		t.Errorf("expected a warning, actual output %q", &output)
	}
	requireErrorIs(t, m.target.runRebind(t, "--former-bucket", m.former.config.URL), nil)
	requireErrorIs(t, m.former.loadIdentity(t), bucket.ErrUnsafe)
	m.copyObjects("cluster/moved-")
	requireErrorIs(t, m.target.loadIdentity(t), nil)
	requireErrorIs(t, m.former.runRebind(t), nil)
	requireErrorIs(t, m.former.loadIdentity(t), nil)
}

func TestCommandsRefuseTheFormerBucketAfterAMove(t *testing.T) {
	m, ctx := newTestMove(t), t.Context()
	cluster, err := identity.Load(ctx, m.former.Client, "")
	requireErrorIs(t, err, nil)
	token, _, err := tenant.NewRegistry(m.former.Client).CreateToken(ctx, "acme", []tenant.Scope{tenant.ScopeRead}, "")
	requireErrorIs(t, err, nil)
	m.copyObjects("")
	requireErrorIs(t, m.target.runRebind(t), nil)
	requireErrorContains(t, m.former.runAdmin(t, io.Discard, "token", "revoke", token.ID), "has moved")
	requireErrorContains(t, cluster.Verify(ctx, m.former.Client), "has moved")
	requireErrorIs(t, m.target.runAdmin(t, io.Discard, "token", "list"), nil)

	requireErrorIs(t, m.target.Put(ctx, "cluster/id.json", []byte("corrupt")), nil)
	requireErrorIs(t, m.target.runAdmin(t, io.Discard, "token", "list"), nil)
}

func TestComparisonIgnoresDirectoryMarkers(t *testing.T) {
	former := buckettest.NewMemory()
	for _, key := range []string{"ring/", "tenants/acme/"} {
		requireErrorIs(t, former.Put(t.Context(), key, nil), nil)
	}
	requireErrorIs(t, identity.CompareCopy(t.Context(), former, buckettest.NewMemory()), nil)
}

func TestCommandsRefuseTheFormerURLAfterAMoveOfOneEndpoint(t *testing.T) {
	// One of the two endpoints has cluster/id.json.
	for movedIndex := range 2 {
		client, endpoints, credentialsFile := startTestBucket(t, 2)
		m := testMove{T: t, former: servedBucket{Client: client, config: bucket.Config{URL: bucket.FormatURL("logs", endpoints...), CredentialsFile: credentialsFile}}}
		requireErrorIs(t, m.former.loadIdentity(t), nil)
		endpoints[movedIndex] = startBucket(t, credentialsFile).server.URL
		m.target.config = bucket.Config{URL: bucket.FormatURL("logs", endpoints...), CredentialsFile: credentialsFile}
		var err error
		m.target.Client, err = bucket.Open(m.target.config)
		requireErrorIs(t, err, nil)
		m.copyObjects("")
		requireErrorIs(t, m.target.runRebind(t), nil)

		for _, arguments := range [][]string{{"token", "create", "--scope", "operator"}, {"repair-settings", "--confirm"}, {"repair-ring", "--rebuild", "--confirm"}} {
			requireErrorIs(t, m.former.runAdmin(t, io.Discard, arguments...), bucket.ErrUnsafe)
		}
		requireErrorIs(t, m.target.runAdmin(t, io.Discard, "token", "list"), nil)

		requireErrorIs(t, m.former.runRebind(t), nil)
		requireErrorIs(t, m.former.runAdmin(t, io.Discard, "token", "list"), nil)
		requireErrorIs(t, m.target.runAdmin(t, io.Discard, "token", "list"), bucket.ErrUnsafe)
	}
}

func TestCopyIsRefusedAfterAnAbandonedMove(t *testing.T) {
	m := newTestMove(t)
	m.copyObjects("")
	requireErrorIs(t, m.target.runRebind(t), nil)
	requireErrorIs(t, m.former.runRebind(t), nil)
	requireErrorIs(t, m.former.loadIdentity(t), nil)
	requireErrorIs(t, m.target.loadIdentity(t), bucket.ErrUnsafe)

	// The move is resumed, and abandoned after a node has flushed to the copy.
	requireErrorIs(t, m.target.runRebind(t), nil)
	requireErrorIs(t, m.target.Put(t.Context(), "level0/1/object", []byte("lines")), nil)
	requireErrorIs(t, m.former.runRebind(t), identity.ErrIncompleteCopy)
	requireErrorIs(t, m.former.loadIdentity(t), bucket.ErrUnsafe)
	requireErrorIs(t, m.target.loadIdentity(t), nil)

	m.target.server.Close()
	requireErrorIs(t, m.former.runRebind(t), nil)
	requireErrorIs(t, m.former.loadIdentity(t), nil)
}

func TestMoveOntoTheObjectsOfAnotherClusterIsRefused(t *testing.T) {
	m := newTestMove(t)
	// An earlier pass has copied objects that the cluster has since deleted.
	for _, key := range []string{"level0/1/obsolete", "tenants/acme/obsolete", "settings/page-obsolete"} {
		requireErrorIs(t, m.target.Put(t.Context(), key, []byte("content")), nil)
	}
	m.copyObjects("")
	for _, key := range []string{"ledgers/99", "manifests/drill", "ring/nodes/drill", "versions/ledgers/99"} {
		requireErrorIs(t, m.target.Put(t.Context(), key, []byte("content")), nil)
		requireErrorContains(t, m.target.runRebind(t), key)
		requireErrorIs(t, m.former.loadIdentity(t), nil)
		requireErrorIs(t, m.target.Delete(t.Context(), key), nil)
	}
	requireErrorIs(t, m.target.runRebind(t), nil)
}

// openShardedBucket returns the bucket whose endpoints are those of shards.
func openShardedBucket(t *testing.T, shards ...servedBucket) servedBucket {
	var endpoints []string
	for _, shard := range shards {
		location, err := bucket.ParseLocation(shard.config.URL)
		requireErrorIs(t, err, nil)
		endpoints = append(endpoints, location.Endpoints...)
	}
	config := bucket.Config{URL: bucket.FormatURL("logs", endpoints...), CredentialsFile: shards[0].config.CredentialsFile}
	client, err := bucket.Open(config)
	requireErrorIs(t, err, nil)
	return servedBucket{Client: client, config: config}
}

func TestReadingCommandsAcceptEndpointsThatCannotBeProbed(t *testing.T) {
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	first, second := startBucket(t, credentialsFile), startBucket(t, credentialsFile)
	requireErrorIs(t, openShardedBucket(t, first, second).loadIdentity(t), nil)
	requireReadAccess := func(alias servedBucket) {
		t.Helper()
		var output strings.Builder
		requireErrorIs(t, alias.runAdmin(t, &output, "auth", "get"), nil)
		if !strings.Contains(output.String(), "Warning: ") {
			t.Errorf("expected a warning, actual output %q", &output)
		}
		requireErrorIs(t, alias.runAdmin(t, io.Discard, "token", "list"), nil)
		requireErrorContains(t, alias.runAdmin(t, io.Discard, "repair-ring"), "pass --confirm")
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
	knownbug.Expect(t, "Changes through new names of several endpoints can be refused", func() error {
		err := alias.runAdmin(t, io.Discard, "token", "create", "--scope", "operator")
		if err != nil {
			requireErrorIs(t, err, identity.ErrUnprovenEndpoints)
		}
		return err
	})
}

func TestChangesThroughTheFormerURLAreRefusedIfTheNewEndpointIsUnreachable(t *testing.T) {
	// One of the two endpoints has cluster/id.json.
	for movedIndex := range 2 {
		credentialsFile := filepath.Join(t.TempDir(), "credentials")
		shards := []servedBucket{startBucket(t, credentialsFile), startBucket(t, credentialsFile)}
		m := testMove{T: t, former: openShardedBucket(t, shards...)}
		requireErrorIs(t, m.former.loadIdentity(t), nil)
		shards[movedIndex] = startBucket(t, credentialsFile)
		m.target = openShardedBucket(t, shards...)
		m.copyObjects("")
		requireErrorIs(t, m.target.runRebind(t), nil)
		requireErrorIs(t, m.former.runAdmin(t, io.Discard, "token", "list"), bucket.ErrUnsafe)

		shards[movedIndex].server.Close()
		requireErrorIs(t, m.former.runAdmin(t, io.Discard, "token", "create", "--scope", "operator"), bucket.ErrUnsafe)
		requireErrorIs(t, m.former.runAdmin(t, io.Discard, "repair-ring", "--rebuild", "--confirm"), bucket.ErrUnsafe)
	}
}

func TestReturnIsRefusedIfTheCopyHasMovedOn(t *testing.T) {
	m := newTestMove(t)
	next := testMove{T: t, former: m.target, target: startBucket(t, m.target.config.CredentialsFile)}
	for _, move := range []testMove{m, next} {
		move.copyObjects("")
		requireErrorIs(t, move.target.runRebind(t), nil)
	}
	requireErrorContains(t, m.former.runRebind(t), "--former-bucket '"+next.target.config.URL+"'")
	requireErrorIs(t, m.former.loadIdentity(t), bucket.ErrUnsafe)

	requireErrorIs(t, m.former.runRebind(t, "--former-bucket", next.target.config.URL), nil)
	requireErrorIs(t, m.former.loadIdentity(t), nil)
	requireErrorIs(t, next.target.loadIdentity(t), bucket.ErrUnsafe)
}

func TestSecondMoveOfARetiredBucketNeedsItsURL(t *testing.T) {
	m := newTestMove(t)
	m.copyObjects("")
	// A command that was interrupted after it had written the marker can be repeated.
	location, err := m.target.ReadLocation(t.Context())
	requireErrorIs(t, errors.Join(err, identity.MarkMoved(t.Context(), m.former.Client, location)), nil)
	requireErrorIs(t, m.target.runRebind(t), nil)

	firstTargetURL := m.target.config.URL
	m.target = startBucket(t, m.target.config.CredentialsFile)
	m.copyObjects("")
	requireErrorContains(t, m.target.runRebind(t), "has already moved to "+firstTargetURL)
	var output strings.Builder
	requireErrorIs(t, m.target.runAdmin(t, &output, "rebind", "--force", "--former-bucket", m.former.config.URL), nil)
	if !strings.Contains(output.String(), firstTargetURL+" may still accept nodes") {
		t.Errorf("expected a warning that names %s, actual output %q", firstTargetURL, &output)
	}
}

func TestReturnWithoutAComparisonNamesTheUnmarkedCopy(t *testing.T) {
	m := newTestMove(t)
	m.copyObjects("")
	requireErrorIs(t, m.target.runRebind(t), nil)
	var output strings.Builder
	requireErrorIs(t, m.former.runAdmin(t, &output, "rebind", "--force", "--former-bucket", "none"), nil)
	if !strings.Contains(output.String(), m.target.config.URL+" may still accept nodes") {
		t.Errorf("expected a warning that names %s, actual output %q", m.target.config.URL, &output)
	}
}

func TestForcedMoveDoesNotRetireABucketWithARunningQuerier(t *testing.T) {
	m, ctx := newTestMove(t), t.Context()
	nodes := ringtest.NewNodes(4)
	nodes[3].Roles = ring.RoleQuerier
	for _, node := range nodes {
		start := ring.Start{Node: node, Token: string(node.ID)}
		_, err := ring.Register(ctx, m.former.Client, start)
		requireErrorIs(t, err, nil)
		if node.Roles.Has(ring.RoleIngester) {
			requireErrorIs(t, ring.WriteStop(ctx, m.former.Client, start, ring.Stop{}), nil)
		}
	}
	written := ringtest.NewRing(t, nodes)
	_, err := ring.Write(ctx, m.former.Client, ring.Stored{}, written)
	requireErrorIs(t, errors.Join(err, identity.Rebind(ctx, m.former.Client, written.ClusterID)), nil)
	m.copyObjects("")
	err = m.target.runAdmin(t, outputCallback(func(message string) {
		if strings.Contains(message, "that no node uses the bucket") {
			startLeaseRenewal(t, m.former.Client)
		}
	}), "rebind", "--force")
	requireErrorContains(t, err, "nodes run on the former bucket")
	requireErrorIs(t, m.former.loadIdentity(t), nil)
}
