package gateway

import (
	"cmp"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Keys judges tokens.
type Keys interface {
	// Grant returns nil for a token that is unknown, revoked or expired.
	Grant(token string) *api.Grant
	// Fingerprint names the keys and tokens in force.
	Fingerprint() string
}

// audience says who may use a route. The zero value is the narrowest, so a route
// that says nothing is safe.
type audience uint8

const (
	admins       audience = iota
	readers               // of every type, since the answer may speak of any actor
	scrapers              // those, and the role for metrics
	actorReaders          // of the actor in the path
	typeReaders           // of the type in the path; the answer must have only what is [api.Visible]
	senders               // of some type; dispatch looks at each send
	erasers               // of the actor in the path
	anyToken              // what a client needs to find its way, which a scraper does not
	anyone                // what gives nothing away
)

// to widens a route's audience from the admins.
func (r *route) to(a audience) *route {
	r.audience = a
	return r
}

// strangerPatience is all the time that a request without a token gets for its
// body, whatever time-out it asks for.
const strangerPatience = time.Second

var (
	// everything is the grant of every request to a node that has no keys.
	everything = &api.Grant{Roles: []api.Role{api.RoleAdmin}}

	errUnauthenticated = api.Errorf(api.CodeUnauthenticated, "the token is missing, unknown or expired; send one from 'keelhaul token add' as \"Authorization: Bearer TOKEN\"")
)

// authorize finds the request's grant and holds it against the route. It comes
// before any other verdict, so a request without a good token learns nothing and
// claims no memory.
func (g *Gateway) authorize(x *exchange, a audience) *api.Error {
	x.gateway, x.audience = g, a
	if g.Keys == nil {
		if x.grant = everything; a == anyone {
			return nil
		}
		return browserGuard{g.Hosts, g.Origins}.checkBrowser(x.r)
	}
	if x.grant = g.Keys.Grant(x.token()); x.grant == nil && x.unread {
		_ = http.NewResponseController(x.w).SetReadDeadline(time.Now().Add(strangerPatience))
	}
	switch {
	case a == anyone:
		return nil
	case x.grant == nil:
		x.w.Header().Set("WWW-Authenticate", "Bearer")
		return errUnauthenticated
	case a == scrapers && x.grant.Has(api.RoleMetrics):
		return nil
	case !x.grant.Has(api.RoleSend) && !x.grant.Has(api.RoleRead) && !x.grant.Has(api.RoleErase):
		return api.Errorf(api.CodeForbidden, "token %q is only for /metrics", x.grant.Name)
	case a == anyToken, a == senders && x.grant.Has(api.RoleErase): // see [exchange.needMessage]
		return nil
	case a == senders:
		return x.needRole(api.RoleSend)
	case a == erasers:
		return cmp.Or(x.needRole(api.RoleErase), x.needActor(x.actor))
	case a == actorReaders:
		return cmp.Or(x.needRole(api.RoleRead), x.needActor(x.actor))
	case a == typeReaders:
		return cmp.Or(x.needRole(api.RoleRead), x.needType(x.actor.Type))
	case len(x.grant.Types) > 0:
		return api.Errorf(api.CodeForbidden, "token %q is limited to %q, and this route spans all actor types", x.grant.Name, x.grant.Types)
	case len(x.grant.KeyPrefixes) > 0:
		return api.Errorf(api.CodeForbidden, "token %q is limited to some keys, and this route spans all actors", x.grant.Name)
	case a == readers, a == scrapers:
		return x.needRole(api.RoleRead)
	}
	return x.needRole(api.RoleAdmin)
}

// reauthorize is for a request that has waited: its token may have been revoked or narrowed since it began.
func (x *exchange) reauthorize() *api.Error {
	if x.gateway.Keys == nil {
		return nil
	}
	return x.gateway.authorize(x, x.audience)
}

func (x *exchange) needRole(r api.Role) *api.Error {
	if !x.grant.Has(r) {
		return api.Errorf(api.CodeForbidden, "this needs the role %s, and token %q has %s", r, x.grant.Name, x.grant.Roles)
	}
	return nil
}

func (x *exchange) needType(actorType string) *api.Error {
	if !x.grant.Covers(actorType) {
		return api.Errorf(api.CodeForbidden, "token %q is limited to %q, and cannot reach %.64q", x.grant.Name, x.grant.Types, actorType)
	}
	return nil
}

// keys serves GET /v1/keys.
func (g *Gateway) keys(x *exchange) error {
	if g.Keys == nil {
		return api.Errorf(api.CodeConflict, "this node runs with --insecure, and has no keys")
	}
	self := g.Cluster.Standing()
	return x.respond(api.Keys{Fingerprint: g.Keys.Fingerprint(), Node: self.Node, Cluster: self.ID})
}
