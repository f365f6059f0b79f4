package gateway

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

var sameOrigin = http.NewCrossOriginProtection()

// browserGuard has the names and origins that are a node's own: see [Config].
type browserGuard struct{ Hosts, Origins []string }

// checkBrowser keeps web pages away from a node without keys, which trusts whoever can reach it.
// A browser can, and does as any page tells it. With keys a page is a stranger like any other.
//
// A page of another site may POST without asking. And one whose name its owner has since pointed
// at this node (DNS rebinding) passes for our own, but for the Host. Other callers may use any Host.
func (g browserGuard) checkBrowser(r *http.Request) *api.Error {
	if !fromBrowser(r.Header) {
		return nil
	}
	if host := (&url.URL{Host: r.Host}).Hostname(); !g.ownName(host) {
		return api.Errorf(api.CodeForbidden, "this node has no keys, and answers a browser only under a name that it knows; use its address, or add %.100q to --api-hosts", host)
	}
	if sameOrigin.Check(r) != nil && !g.behindProxy(r.Header) {
		return api.Errorf(api.CodeForbidden, "this node has no keys, and takes no request from a web page of another origin")
	}
	return nil
}

// fromBrowser goes by headers that a page cannot take off. A GET by plain HTTP has only
// Accept-Language. Node.js sends that too, but never without Sec-Fetch-Mode, which a page cannot add.
func fromBrowser(h http.Header) bool {
	return h["Origin"] != nil || h["Sec-Fetch-Site"] != nil || h["Accept-Language"] != nil && h["Sec-Fetch-Mode"] == nil
}

// ownName reports whether a host was given to this node, or is one that public DNS has no say in.
func (g browserGuard) ownName(host string) bool {
	host = strings.ToLower(host)
	_, err := netip.ParseAddr(host)
	return err == nil || !strings.Contains(host, ".") || strings.HasSuffix(host, ".localhost") || g.given(host)
}

func (g browserGuard) given(host string) bool {
	host = strings.TrimSuffix(host, ".")
	_, parent, _ := strings.Cut(host, ".") // a wildcard stands for one label, as in a certificate
	return slices.ContainsFunc(g.Hosts, func(name string) bool { return strings.EqualFold(name, host) || strings.EqualFold(name, "*."+parent) })
}

// behindProxy reports whether a request is from our own page, by way of a proxy that has replaced
// the Host. Where a browser sends Sec-Fetch-Site, as it does to loopback, that alone decides.
func (g browserGuard) behindProxy(h http.Header) bool {
	ours := func(origin string) bool { return strings.EqualFold(origin, h.Get("Origin")) }
	return h["Sec-Fetch-Site"] == nil && slices.ContainsFunc(g.Origins, ours)
}
