package keys

import (
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

// rereadEvery is how often the files are read again. That needs no signal, and
// works however they are replaced, as by Kubernetes' swap of a symbolic link.
const rereadEvery = time.Second

// remindEvery is how often a bad file is logged again.
const remindEvery = time.Minute

// Ring is the keys and tokens that a node has in force. It is safe for concurrent use.
type Ring struct {
	env    env.Env
	folder Folder
	hosts  []string
	state  atomic.Pointer[state]
}

// state is one reading of the files. It never changes.
type state struct {
	contents
	loaded      time.Time
	authorities []authority // the one in use is first
	peer        *tls.Config
	api         apiCertificates
	byDigest    map[digest]*Token
}

// Open reads a folder. The hosts are the names and addresses of this node's API.
func Open(e env.Env, f Folder, hosts []string) (*Ring, error) {
	r := &Ring{env: e, folder: f, hosts: hosts}
	if err := r.reread(); err != nil {
		return nil, fmt.Errorf("cannot load the keys in %s, which needs the %s and %s that 'keelhaul keys new' makes: %w", f, ClusterFile, TokensFile, err)
	}
	return r, nil
}

// Follow takes up changes to the files until ctx ends. Bad ones can only take tokens away.
func (r *Ring) Follow(ctx context.Context) {
	tick := time.NewTicker(rereadEvery)
	defer tick.Stop()
	var saidAt, warnedAt time.Time
	for said := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if e := r.Expiries(); e.CertificateSoon && time.Since(warnedAt) >= time.Hour {
			warnedAt = time.Now()
			r.env.Log.Warn("renew the API's certificate", "file", r.folder.Path(APICertFile), "expiry", time.UnixMilli(e.CertificateMs).UTC())
		}
		if err := r.reread(); err == nil {
			said = ""
		} else if err.Error() != said || time.Since(saidAt) >= remindEvery {
			said, saidAt = err.Error(), time.Now()
			if errors.Is(err, errCertificate) {
				r.env.Log.Error("cannot load the API's changed certificate; keeping the old one", "folder", r.folder, "err", err)
			} else {
				r.env.Log.Error("cannot load the changed keys; keeping the old ones, and of the tokens those that the new file lists unchanged, or all if it is missing or cut short", "folder", r.folder, "err", err)
			}
		}
	}
}

func (r *Ring) reread() error {
	c, err := r.folder.read(r.readFile)
	old := r.state.Load()
	if err != nil && old == nil {
		return err
	}
	var unusable error
	if c.apiCert, c.apiKey, unusable = r.readCertificate(old); unusable != nil {
		unusable = fmt.Errorf("%w: %w", errCertificate, unusable)
		if old == nil {
			return unusable
		}
		// Others renew these files, and a mistake there must not hold back a revocation.
		c.apiCert, c.apiKey = old.apiCert, old.apiKey
	}
	if err == nil {
		err = r.take(c)
	}
	if err != nil && old != nil && !cutShort(c.tokens) {
		err = errors.Join(err, r.withdraw(c.tokens))
	}
	return cmp.Or(err, unusable)
}

// withdraw ends the tokens that a refused file no longer lists as they are, so that no mistake holds back a revocation.
func (r *Ring) withdraw(text string) error {
	s := r.state.Load()
	listed := stillListed(s.byDigest, text)
	if len(listed) == len(s.byDigest) {
		return nil
	}
	kept, err := json.Marshal(listed)
	if err != nil {
		return err
	}
	c := s.contents
	c.tokens = string(kept)
	return r.take(c)
}

var errCertificate = errors.New("cannot use " + APICertFile + " and " + APIKeyFile)

// readCertificate reads the API's own certificate, if it has one, and checks a new one against its key.
func (r *Ring) readCertificate(old *state) (cert, key string, err error) {
	var texts [2][]byte
	for i, file := range []string{APICertFile, APIKeyFile} {
		if texts[i], err = r.readFile(r.folder.Path(file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", "", err
		}
	}
	cert, key = string(texts[0]), string(texts[1])
	if cert == "" && key == "" || old != nil && cert == old.apiCert && key == old.apiKey {
		return cert, key, nil
	}
	next, err := tls.X509KeyPair(texts[0], texts[1])
	if err == nil && old != nil {
		err = old.api.admits(next, r.env.Now())
	}
	return cert, key, err
}

// take puts the files' contents in force.
func (r *Ring) take(c contents) error {
	old, now := r.state.Load(), r.env.Now().Round(0) // by the wall clock, as certificates are
	same := old != nil && old.contents == c
	if same && now.Sub(old.loaded).Abs() < apiRenewal {
		return nil
	}
	if old != nil && old.cluster != c.cluster { // a node that starts has no other keys to go on with
		if err := keepsLimits(c.cluster); err != nil {
			return err
		}
	}
	s := &state{contents: c, loaded: now}
	if err := s.load(r.hosts); err != nil {
		return err
	}
	r.state.Store(s)
	if !same {
		r.env.Log.Info("loaded the keys", "fingerprint", c.fingerprint(), "generations", len(s.authorities), "tokens", len(s.byDigest))
		if s.vouchesForAnySite() {
			r.env.Log.Warn("an earlier release made these keys, so whoever trusts ca.crt would take a node for any site; " +
				"replace them with 'keelhaul keys rotate DIR --hosts ...'")
		}
	}
	return nil
}

func (r *Ring) readFile(path string) ([]byte, error) {
	file, err := r.env.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (s *state) load(hosts []string) error {
	secret, err := parseSecret([]byte(s.cluster))
	if err != nil {
		return err
	}
	trusted := x509.NewCertPool()
	for _, g := range secret.Generations {
		a, err := g.authority()
		if err == nil && s.apiCert == "" { // also one that is not in use yet, so that a rotation stops before it cuts clients off
			err = a.covers(hosts)
		}
		if err != nil {
			return err
		}
		trusted.AddCert(a.certificate)
		if g.Number == secret.Use {
			s.authorities = slices.Insert(s.authorities, 0, a)
		} else {
			s.authorities = append(s.authorities, a)
		}
	}
	own, err := s.authorities[0].issuePeer()
	if err != nil {
		return err
	}
	s.peer = &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{own},
		RootCAs: trusted, ServerName: peerName,
		ClientCAs: trusted, ClientAuth: tls.RequireAndVerifyClientCert,
		ClientSessionCache:          tls.NewLRUClientSessionCache(1), // all peers have one name
		DynamicRecordSizingDisabled: true,                            // small records help browsers, and cost a system call each
	}
	// A heal has each node meet hundreds of others. A session that one of them has granted
	// is good with all, and spares both ends the certificates. Any change to the secret
	// voids every session, so that none outlives the key that it proved.
	tickets, err := hkdf.Key(sha256.New, []byte(s.cluster), nil, "sessions between nodes", 32)
	if err != nil {
		return err
	}
	s.peer.SetSessionTicketKeys([][32]byte{[32]byte(tickets)})

	s.api, err = newAPICertificates(s.authorities[0], hosts, s.loaded, s.apiCert, s.apiKey)
	if err != nil {
		return fmt.Errorf("the API's certificate: %w", err)
	}

	tokens, err := parseTokens([]byte(s.tokens))
	if err == nil {
		s.byDigest, err = byDigest(tokens)
	}
	return err
}

// Fingerprint names the keys and tokens in force, and gives nothing away.
func (r *Ring) Fingerprint() string { return r.state.Load().fingerprint() }

// Grant returns what a token may do, or nil. It need not take constant time: the
// look-up is by hash, so its timing says nothing of any token.
func (r *Ring) Grant(token string) *api.Grant {
	var room [128]byte // or each call would allocate
	t := r.state.Load().byDigest[sha256.Sum256(append(room[:0], token...))]
	if t == nil || !t.Expires.IsZero() && !r.env.Now().Before(t.Expires) {
		return nil
	}
	return &t.Grant
}

// APIConfig is for the API's listener, and follows changes by itself.
func (r *Ring) APIConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		NextProtos: []string{"http/1.1"}, // the gateway's limits count on one request a connection
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return r.state.Load().api.choose(hello.ServerName), nil
		},
		DynamicRecordSizingDisabled: true,
	}
}

// PeerConfig is for either end of one connection between nodes.
func (r *Ring) PeerConfig() *tls.Config { return r.state.Load().peer }

// Trusts reports whether an authority is still among the ring's.
func (r *Ring) Trusts(c *x509.Certificate) bool {
	return slices.ContainsFunc(r.state.Load().authorities, func(a authority) bool { return a.certificate.Equal(c) })
}

// Overhead is how much longer a packet is when sealed.
const Overhead = chacha20poly1305.NonceSizeX + chacha20poly1305.Overhead

// Seal encrypts and authenticates a packet.
func (r *Ring) Seal(packet []byte) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSizeX, Overhead+len(packet))
	rand.Read(nonce)
	return r.state.Load().authorities[0].gossip.Seal(nonce, nonce, packet, nil)
}

// Prove answers a challenge, in [Overhead] bytes that only a node can make. They are no sealed packet, whatever the challenge.
func (r *Ring) Prove(challenge []byte) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSizeX, Overhead)
	rand.Read(nonce)
	return r.state.Load().authorities[0].gossip.Seal(nonce, nonce, nil, append([]byte(proofLabel), challenge...))
}

// Proves reports whether a node made proof, and for that very challenge.
func (r *Ring) Proves(proof, challenge []byte) bool {
	return len(proof) == Overhead && slices.ContainsFunc(r.state.Load().authorities, func(a authority) bool {
		_, err := a.gossip.Open(nil, proof[:chacha20poly1305.NonceSizeX], proof[chacha20poly1305.NonceSizeX:], append([]byte(proofLabel), challenge...))
		return err == nil
	})
}

const proofLabel = "challenge"

// Unseal appends a sealed packet's content to dst, if a node sealed it.
func (r *Ring) Unseal(dst, sealed []byte) ([]byte, bool) {
	if len(sealed) < Overhead {
		return nil, false
	}
	nonce, box := sealed[:chacha20poly1305.NonceSizeX], sealed[chacha20poly1305.NonceSizeX:]
	for _, a := range r.state.Load().authorities {
		if packet, err := a.gossip.Open(dst, nonce, box, nil); err == nil {
			return packet, true
		}
	}
	return nil, false
}
