package api

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// Role is a kind of thing that a token may do. Sending does not include
// reading, so that a feed of events need not be shown any actor's state.
type Role string

const (
	RoleRead    Role = "read"
	RoleSend    Role = "send"
	RoleErase   Role = "erase"
	RoleMetrics Role = "metrics" // for a scraper, which need not be shown any actor
	RoleAdmin   Role = "admin"   // includes the others
)

// Grant is what a token may do.
type Grant struct {
	Name  string `json:"name"`
	Roles []Role `json:"roles"`
	// Types, unless empty, are the only actor types that the roles hold for.
	Types []string `json:"types,omitempty"`
	// KeyPrefixes are the only keys that they hold for, in each of those types.
	KeyPrefixes KeyPrefixes `json:"key_prefixes,omitempty"`
	// Messages, unless empty, are the only ones that [RoleSend] holds for.
	Messages []string `json:"messages,omitempty"`
}

// Limited reports whether there is any actor or message that the roles do not hold for.
func (g *Grant) Limited() bool { return len(g.Types)+len(g.KeyPrefixes)+len(g.Messages) > 0 }

// CoversMessage reports whether the role to send holds for a message's name.
func (g *Grant) CoversMessage(name string) bool {
	return len(g.Messages) == 0 || slices.Contains(g.Messages, name)
}

// Has reports whether the grant includes a role, for any type at all.
func (g *Grant) Has(r Role) bool {
	return slices.Contains(g.Roles, r) || slices.Contains(g.Roles, RoleAdmin)
}

// Covers reports whether the grant's roles hold for an actor type.
func (g *Grant) Covers(actorType string) bool {
	return len(g.Types) == 0 || slices.Contains(g.Types, actorType)
}

// Keys is the answer to GET /v1/keys.
type Keys struct {
	// Fingerprint is the same on all nodes that have the same keys and tokens.
	Fingerprint string `json:"fingerprint"`
	// Node and Cluster say whose that is, since an address may lead to any node. Earlier releases leave them out.
	Node    string `json:"node,omitempty"`
	Cluster string `json:"cluster,omitempty"`
}

// Credentials are a client's half of security. The zero value suits a cluster
// that runs with --insecure.
type Credentials struct {
	TLS   *tls.Config // nil trusts the system's authorities
	Token string
}

// notAToken finds what a header cannot carry, and the start of a quotation, a variable or a document.
var notAToken = regexp.MustCompile(`[^!-~]|^["'${]`)

// ParseToken drops what a file or a terminal leaves around a token, which may be empty. Its error does not show the text.
func ParseToken(text string) (string, error) {
	if text = setting.Trim(text); notAToken.MatchString(text) {
		return "", errors.New(`the token has characters that no token has; give it alone, without quotes or "Bearer"`)
	}
	return text, nil
}

// BaseURL is like the function [BaseURL], but with credentials a bare host:port
// means HTTPS, and an address that would expose the token is an error.
func (c Credentials) BaseURL(address string) (string, error) {
	if c != (Credentials{}) && !strings.Contains(address, "://") {
		address = "https://" + setting.Trim(address)
	}
	base, err := BaseURL(address)
	if err == nil && c.Token != "" && !strings.HasPrefix(base, "https://") {
		return "", fmt.Errorf("a token is never sent in the clear, as it would be to %s; write https://, or give no token", base)
	}
	return base, err
}

// Authorize puts the token on a request, unless that is not encrypted.
func (c Credentials) Authorize(r *http.Request) {
	if c.Token != "" && r.URL.Scheme == "https" {
		r.Header.Set("Authorization", "Bearer "+c.Token)
	}
}

// Client returns a client that uses t, and the credentials on every request. It
// follows no redirects: a node sends none, and one could lead the token astray.
func (c Credentials) Client(t *http.Transport) *http.Client {
	t.TLSClientConfig = c.TLS.Clone()
	return &http.Client{
		Transport:     authorizing{t, c},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// authorizing embeds the transport for the sake of CloseIdleConnections.
type authorizing struct {
	*http.Transport
	credentials Credentials
}

func (a authorizing) RoundTrip(r *http.Request) (*http.Response, error) {
	if a.credentials.Token != "" {
		r = r.Clone(r.Context()) // a RoundTripper must not change its caller's
		a.credentials.Authorize(r)
	}
	return a.Transport.RoundTrip(r)
}

// Token returns the token that a request shows, as a bearer's or as a password, or "".
func Token(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	return Bearer(r)
}

// Bearer is [Token] without the password, which a browser would add to any page's requests.
func Bearer(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
