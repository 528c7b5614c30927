package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/api"
	"ringlog/internal/httpserver"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/oidcauth"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/ruler"
	"ringlog/internal/tenant"
)

// Config holds the flags of `ringlog serve`.
type Config struct {
	NodeID        model.NodeID
	Zone          string
	Roles         ring.Roles
	DataDirectory string

	HTTPAddress, RPCAddress string
	// AdvertiseAddress is the host, with an optional port, at which other nodes reach RPCAddress.
	AdvertiseAddress string
	// TLSCertificateFile and TLSKeyFile make HTTPAddress serve HTTPS.
	TLSCertificateFile, TLSKeyFile string

	BucketURL, BucketCredentialsFile string

	// IsLocalCluster is set on the nodes of `ringlog cluster`; see api.Access.
	IsLocalCluster bool
	// AuthMode is a tenant.AuthMode. If it is empty, it is header in a local cluster, and otherwise token.
	AuthMode          string
	OperatorTokenFile string
	AllowedHosts      []string
	OIDC              oidcauth.Config

	// LimitsFile is the YAML file with tenant limits.
	LimitsFile  string
	MemoryLimit int64
	// DiskLimit bounds the unflushed data. 0 means the free space of the disk.
	DiskLimit int64
	// Policy sets when data is flushed and published. Zero fields take defaults.
	Policy replica.Policy
	// AppendsPromptly keeps the records of larger pushes from waiting up to 20 ms for each other on a busy node.
	AppendsPromptly bool
	// OmitsThirdCopy halves the bytes between zones. It is off because the loss of any two disks of a partition then loses
	// unflushed lines more often, and because a slow replica delays pushes. Turn it on where traffic between zones is
	// billed. See journal/decisions/third-copy-as-a-hedge.md.
	OmitsThirdCopy bool
	// CompactionInterval takes its default if it is 0. DeletionDelay is how long replaced objects stay in the bucket.
	CompactionInterval, DeletionDelay time.Duration
	// Controller applies while this node changes the ring. Zero fields take defaults.
	Controller controller.Config
	// QueryTimeout and MaxQuerySeries take defaults if they are 0.
	QueryTimeout   time.Duration
	MaxQuerySeries int
	// SlowQueryThreshold is control.Registry.SlowThreshold.
	SlowQueryThreshold time.Duration
	// RuleDestinations receive the results of the rules of tenants without their own.
	RuleDestinations ruler.Destinations
	// WallClockError is added to the machine's wall clock, for fault tests.
	WallClockError time.Duration

	Logger *slog.Logger
}

func (c *Config) validate() error {
	if c.BucketURL == "" {
		return errors.New("--bucket is required, as s3://NAME[/PREFIX]?endpoint=URL; `ringlog cluster` starts nodes with a local object store")
	}
	if c.Zone == "" {
		// A deployment that fills the flag from an unset variable would silently put all replicas in one zone.
		return errors.New("--zone is required unless --rpc-addr is a loopback address, and must not be empty: " +
			"name the node's failure domain, such as its availability zone, rack or machine")
	}
	if c.IsLocalCluster && (!httpserver.IsLoopback(c.HTTPAddress) || !httpserver.IsLoopback(c.RPCAddress)) {
		return fmt.Errorf("the nodes of `ringlog cluster` listen only on loopback, but --http-addr is %q and --rpc-addr is %q", c.HTTPAddress, c.RPCAddress)
	}
	if c.DataDirectory == "" {
		return errors.New("--data-dir must not be empty")
	}
	if c.MemoryLimit < minMemoryLimit {
		return fmt.Errorf("--memory-limit is %s; a node needs at least %s", humanize.IBytes(uint64(c.MemoryLimit)), humanize.IBytes(minMemoryLimit))
	}
	for flag, isNegative := range map[string]bool{
		"flush-interval": c.Policy.FlushAge < 0, "publish-interval": c.Policy.PublishAge < 0, "pack-interval": c.Policy.PackAge < 0,
		"compaction-interval": c.CompactionInterval < 0, "deletion-delay": c.DeletionDelay < 0,
		"expected-nodes": c.Controller.ExpectedNodeCount < 0, "dead-node-timeout": c.Controller.DeadTimeout < 0,
		"query-timeout": c.QueryTimeout < 0, "max-query-series": c.MaxQuerySeries < 0, "slow-query-threshold": c.SlowQueryThreshold < 0,
	} {
		if isNegative {
			return fmt.Errorf("--%s must not be negative", flag)
		}
	}
	if err := cmp.Or(c.RuleDestinations.Validate(), c.OIDC.Validate()); err != nil {
		return err
	}
	return ring.Node{ID: c.NodeID, Zone: c.Zone, Roles: c.Roles}.Validate()
}

// getAdvertisedRPCAddress returns the address that other nodes dial.
func (c *Config) getAdvertisedRPCAddress() (string, error) {
	host, port, err := net.SplitHostPort(c.RPCAddress)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || number == 0 {
		return "", fmt.Errorf("--rpc-addr %q must be HOST:PORT, with a port from 1 to 65535", c.RPCAddress)
	}
	if advertisedHost, advertisedPort, err := net.SplitHostPort(c.AdvertiseAddress); err == nil {
		host, port = advertisedHost, advertisedPort
	} else {
		host = cmp.Or(strings.Trim(c.AdvertiseAddress, "[]"), host)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		if host, err = os.Hostname(); err != nil {
			return "", fmt.Errorf("--advertise-addr is required, since the host name is unknown: %w", err)
		}
	}
	return net.JoinHostPort(host, port), nil
}

// getAdvertisedHTTPAddress replaces the wildcard host of a listener by the host of rpcAddress.
func getAdvertisedHTTPAddress(listenAddress *net.TCPAddr, rpcAddress string) string {
	if !listenAddress.IP.IsUnspecified() {
		return listenAddress.String()
	}
	host, _, _ := net.SplitHostPort(rpcAddress)
	return net.JoinHostPort(host, strconv.Itoa(listenAddress.Port))
}

func (c *Config) listenHTTP(manager *memory.Manager) (net.Listener, error) {
	return httpserver.Listen(httpserver.ListenConfig{
		Address: c.HTTPAddress, CertificateFile: c.TLSCertificateFile, KeyFile: c.TLSKeyFile, MemoryLimit: c.MemoryLimit, Logger: c.Logger,
		AddUnreservedBytes: manager.AddUnreservedBytes, WriteError: api.WriteError,
	})
}

// loadAccess returns the access rules of a listener, without those that depend on the settings.
func (c *Config) loadAccess(listenAddress *net.TCPAddr) (access api.Access, err error) {
	access = api.Access{IsLoopback: listenAddress.IP.IsLoopback(), IsLocalCluster: c.IsLocalCluster, AllowedHosts: c.AllowedHosts}
	defaultMode := tenant.AuthToken
	if c.IsLocalCluster {
		defaultMode = tenant.AuthHeader
	}
	if access.Mode, err = tenant.ParseAuthMode(cmp.Or(c.AuthMode, string(defaultMode))); err != nil {
		return access, fmt.Errorf("--auth: %w", err)
	}
	if c.OperatorTokenFile == "" {
		return access, nil
	}
	access.ReadOperatorToken, err = api.OpenOperatorTokenFile(c.OperatorTokenFile, c.Logger)
	return access, err
}
