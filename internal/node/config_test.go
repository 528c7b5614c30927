package node

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/tenant"
)

func TestRPCAddressAndTLS(t *testing.T) {
	hostname, err := os.Hostname()
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		listen, advertise, expected string
	}{
		{"127.0.0.1:9095", "", "127.0.0.1:9095"},
		{"[::1]:9095", "", "[::1]:9095"},
		{"192.0.2.1:9095", "", "192.0.2.1:9095"},
		{":9095", "", hostname + ":9095"},
		{"0.0.0.0:9095", "a.test", "a.test:9095"},
		{"0.0.0.0:9095", "127.0.0.1:1234", "127.0.0.1:1234"},
		{"[::]:9095", "2001:db8::1", "[2001:db8::1]:9095"},
	} {
		config := Config{RPCAddress: testCase.listen, AdvertiseAddress: testCase.advertise}
		actual, err := config.getAdvertisedRPCAddress()
		if err != nil || actual != testCase.expected {
			t.Errorf("%+v: actual %s and error %v", testCase, actual, err)
		}
	}
	for _, address := range []string{"", "9095", "localhost:0", "localhost:65536"} {
		if _, err := (&Config{RPCAddress: address}).getAdvertisedRPCAddress(); err == nil {
			t.Errorf("%q: expected an error", address)
		}
	}
}

func TestEveryListenerRequiresTokensByDefault(t *testing.T) {
	for _, ip := range []net.IP{net.IPv4zero, net.IPv6loopback} {
		access, err := new(Config).loadAccess(&net.TCPAddr{IP: ip})
		if err != nil || access.IsLocalCluster || access.Mode != tenant.AuthToken {
			t.Errorf("%s: expected token mode, actual %+v with error %v", ip, access, err)
		}
	}
	if _, err := (&Config{AuthMode: "none"}).loadAccess(&net.TCPAddr{}); err == nil {
		t.Error("an unknown mode was accepted")
	}
}

func TestOperatorTokenFile(t *testing.T) {
	config := Config{OperatorTokenFile: filepath.Join(t.TempDir(), "token")}
	for content, expected := range map[string]string{"0123456789abcdef\n": "0123456789abcdef", "\n": "", "short": ""} {
		if err := os.WriteFile(config.OperatorTokenFile, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		access, err := config.loadAccess(&net.TCPAddr{IP: net.IPv4zero})
		if (err == nil) != (expected != "") || err == nil && access.ReadOperatorToken() != expected {
			t.Errorf("%q: expected the token %q, actual error %v or another token", content, expected, err)
		}
	}
}

func TestUnsafeFlagsAreRefused(t *testing.T) {
	for expected, config := range map[string]Config{
		"--zone is required": {RPCAddress: ":9095"},
		"only on loopback":   {Zone: "a", IsLocalCluster: true, HTTPAddress: ":3100", RPCAddress: "127.0.0.1:9095"},
	} {
		config.BucketURL = "s3://logs"
		if err := config.validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}
