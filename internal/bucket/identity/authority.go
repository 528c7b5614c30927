package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"time"
)

// nodeDNSName is in every node certificate. A certificate proves access to the bucket, not an address.
const nodeDNSName = "node.ringlog.invalid"

// Certificates do not expire, so clock skew cannot disconnect a node. A node's key exists only in its memory.
var (
	certificateNotBefore = time.Unix(0, 0)
	certificateNotAfter  = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// Authority is a cluster's certificate authority.
type Authority struct {
	Certificate []byte `json:"certificate"`
	KeySeed     []byte `json:"key_seed"`
}

func (a Authority) getFingerprint() string {
	digest := sha256.Sum256(a.Certificate)
	return hex.EncodeToString(digest[:8])
}

// IssueTLSConfig returns the mutual TLS configuration for both the RPC server and the RPC client of a node, with a new
// certificate.
func (a Authority) IssueTLSConfig(nodeName string) (*tls.Config, error) {
	authority, err := x509.ParseCertificate(a.Certificate)
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", authorityKey, err)
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: nodeName},
		DNSNames:    []string{nodeDNSName},
		NotBefore:   certificateNotBefore,
		NotAfter:    certificateNotAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority, publicKey, ed25519.NewKeyFromSeed(a.KeySeed))
	if err != nil {
		return nil, fmt.Errorf("issue the certificate of node %q: %w", nodeName, err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  nodeDNSName,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// GenerateAuthority returns an authority with a new key.
func GenerateAuthority() (Authority, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return Authority{}, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Ringlog cluster CA"},
		NotBefore:             certificateNotBefore,
		NotAfter:              certificateNotAfter,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	return Authority{certificate, privateKey.Seed()}, err
}
