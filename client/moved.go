package client

import (
	"net/url"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// The routes say which replica should host a shard, and are seconds old. Answers say which one does.
// So a shard follows its answers, and a hand-over costs the cluster a few forwarded batches.
// A wrong word does no harm: that node forwards too, and names a better one.

// noteHosts copies an [api.HeaderHosts] into the outcomes of its batch.
func noteHosts(header string, outcomes []outcome) {
	if header == "" {
		return
	}
	hosts, _ := url.ParseQuery(header) // it is only advice
	for place := range hosts {
		if i, err := strconv.Atoi(place); err == nil && i >= 0 && i < len(outcomes) {
			outcomes[i].host = hosts.Get(place)
		}
	}
}

// follow takes in that one of a shard's actors has been hosted under that token, and perhaps by the node of that name.
func (r *routing) follow(sh *shard, name string, token ident.Token) {
	sh.token = max(sh.token, token)
	if name == "" {
		return
	}
	host := r.named[name]
	if host == nil {
		r.doubt()
	} else if host != sh.host {
		r.move(sh, host)
	}
}

// move gives a shard another host.
func (r *routing) move(sh *shard, host *node) {
	sh.host, sh.hostFailed, sh.detour = host, false, detour{}
	sh.nodes = slices.Insert(slices.DeleteFunc(sh.nodes, func(n *node) bool { return n == host }), 0, host)
	r.assign(sh)
}

// hostBy returns a shard's host, given the one that new routes name. What answers have said holds
// while it works, unless the routes have news.
func (r *routing) hostBy(sh *shard, routed *node) *node {
	news := routed != sh.routed
	sh.routed = routed
	if followed := sh.host; !news && followed != nil && followed.up && !sh.hostFailed && r.known[followed.url] == followed {
		return followed
	}
	return routed
}
