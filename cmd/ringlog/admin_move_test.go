package main

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/tenant"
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
	command := newAdminCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs(append([]string{"rebind", "--force", "--bucket", b.config.URL, "--bucket-credentials-file", b.config.CredentialsFile}, arguments...))
	return command.ExecuteContext(t.Context())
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
	var starts []ring.Start
	nodes := ringtest.NewNodes(3)
	for _, node := range nodes {
		start := ring.Start{Node: node, Token: string(node.ID)}
		_, err := ring.Register(ctx, m.former.Client, start)
		requireErrorIs(t, err, nil)
		starts = append(starts, start)
	}
	_, err := ring.Write(ctx, m.former.Client, ring.Stored{}, ringtest.NewRing(t, nodes))
	requireErrorIs(t, err, nil)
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
