package keys

import (
	"crypto"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"strings"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

// peerName is in every certificate that a node shows to another. It says "a node
// of this cluster"; which node, the transport's own handshake says.
const peerName = "node.keelhaul.invalid"

// Between nodes the dates mean nothing, so that a wrong clock cannot split a
// cluster. Keys end by rotation.
var (
	always  = time.Date(1970, 1, 1, 0, 0, 0, 0, time.UTC)
	forever = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// The API's certificate has dates, because browsers insist. It is valid well to
// each side of the node's clock, and is renewed long before that matters.
const (
	apiValidity = 180 * 24 * time.Hour
	apiRenewal  = 24 * time.Hour
)

// Keys are P-256, since browsers take no Ed25519.
func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func newAuthority(number int, limits hostLimits) (certificate, key []byte, err error) {
	private, err := newKey()
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: fmt.Sprintf("Keelhaul cluster %.8s, generation %d", rand.Text(), number)},
		NotBefore: always, NotAfter: forever,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		PermittedDNSDomains: limits.names, PermittedIPRanges: limits.ranges, PermittedDNSDomainsCritical: true,
	}
	if certificate, err = x509.CreateCertificate(rand.Reader, template, template, private.Public(), private); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return certificate, key, err
}

// authority is a generation, ready for use.
type authority struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
	// gossip has nonces of 192 bits, which can be drawn at random without end. At
	// AES-GCM's 96, a large cluster would wear a key out within days.
	gossip cipher.AEAD
}

func (g generation) authority() (authority, error) {
	certificate, certificateErr := x509.ParseCertificate(g.Certificate)
	key, keyErr := x509.ParsePKCS8PrivateKey(g.Key)
	gossip, gossipErr := chacha20poly1305.NewX(g.Gossip)
	if certificateErr != nil || keyErr != nil || gossipErr != nil {
		return authority{}, errDamaged
	}
	return authority{certificate, key, gossip}, nil
}

func (a authority) issuePeer() (tls.Certificate, error) {
	return a.issue(&x509.Certificate{
		DNSNames: []string{peerName}, NotBefore: always, NotAfter: forever,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
}

func (a authority) issueAPI(hosts []string, now time.Time) (tls.Certificate, error) {
	template := &x509.Certificate{
		NotBefore: now.Add(-apiValidity), NotAfter: now.Add(apiValidity),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if a.isLimited() { // clients then refuse a certificate with an absolute name
			host = strings.TrimSuffix(host, ".")
		}
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.issue(template)
}

func (a authority) issue(template *x509.Certificate) (tls.Certificate, error) {
	private, err := newKey()
	if err != nil {
		return tls.Certificate{}, err
	}
	template.Subject.CommonName, template.KeyUsage = "Keelhaul node", x509.KeyUsageDigitalSignature
	der, err := x509.CreateCertificate(rand.Reader, template, a.certificate, private.Public(), a.key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("cannot issue a certificate for %q: %w", template.DNSNames, err)
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}, err
}
