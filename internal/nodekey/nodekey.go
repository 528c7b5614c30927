// Package nodekey holds the keys with which a node proves its identity to its peers. docs/formats/rpc.md describes the
// certificates.
//
// A node has two Ed25519 keys. The process key exists only in the memory of one process, so no disk, backup or bucket
// reveals it. The disk key is in the data directory and signs each process key, so that a peer without access to the bucket
// still recognizes a restarted node. Only their fingerprints are published. Package ring/keyring decides which are valid.
package nodekey

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"errors"
	"fmt"

	"ringlog/internal/model"
)

// fingerprintBytes leaves 128 bits of resistance to a second preimage. Collisions do not matter, since only a key's owner
// can publish it.
const fingerprintBytes = 16

// Fingerprint identifies a public key: the first fingerprintBytes of its SHA-256, in unpadded URL-safe Base64.
type Fingerprint string

func computeFingerprint(key ed25519.PublicKey) Fingerprint {
	digest := sha256.Sum256(key)
	return Fingerprint(base64.RawURLEncoding.EncodeToString(digest[:fingerprintBytes]))
}

// Identity is the content of a certificate chain. A TLS handshake proves that the peer has ProcessKey, and ParseChain that
// DiskKey has signed it. NodeID is only a claim.
type Identity struct {
	NodeID              model.NodeID
	ProcessKey, DiskKey Fingerprint
}

// Credentials are the identity of a process, and the certificate that proves it.
type Credentials struct {
	Identity
	Certificate tls.Certificate
}

// GenerateKey returns a new private key.
func GenerateKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The default source of randomness never fails.
	return key
}

// IssueCredentials generates a process key for the node id, and signs it with diskKey.
func IssueCredentials(id model.NodeID, diskKey ed25519.PrivateKey) (Credentials, error) {
	processKey := GenerateKey()
	processPublicKey, diskPublicKey := processKey.Public().(ed25519.PublicKey), diskKey.Public().(ed25519.PublicKey)
	// No peer checks the period of validity, so a wrong clock cannot disconnect a node.
	template := &x509.Certificate{Subject: pkix.Name{CommonName: string(id)}}
	leaf, leafErr := x509.CreateCertificate(rand.Reader, template, template, processPublicKey, diskKey)
	issuer, issuerErr := x509.CreateCertificate(rand.Reader, template, template, diskPublicKey, diskKey)
	if err := errors.Join(leafErr, issuerErr); err != nil {
		return Credentials{}, fmt.Errorf("issue the certificates of node %q: %w", id, err)
	}
	return Credentials{
		Identity:    Identity{id, computeFingerprint(processPublicKey), computeFingerprint(diskPublicKey)},
		Certificate: tls.Certificate{Certificate: [][]byte{leaf, issuer}, PrivateKey: processKey},
	}, nil
}

// ParseChain returns the identity in the certificates that a peer has presented. Its fingerprints are never empty.
func ParseChain(chain []*x509.Certificate) (Identity, error) {
	if len(chain) != 2 {
		return Identity{}, fmt.Errorf("the peer presented %d certificates: expected those of a process key and a disk key", len(chain))
	}
	leaf := chain[0]
	processKey, isProcessKeyValid := leaf.PublicKey.(ed25519.PublicKey)
	diskKey, isDiskKeyValid := chain[1].PublicKey.(ed25519.PublicKey)
	if !isProcessKeyValid || !isDiskKeyValid || !ed25519.Verify(diskKey, leaf.RawTBSCertificate, leaf.Signature) {
		return Identity{}, errors.New("the peer's certificate is not an Ed25519 key that its disk key has signed")
	}
	return Identity{model.NodeID(leaf.Subject.CommonName), computeFingerprint(processKey), computeFingerprint(diskKey)}, nil
}
