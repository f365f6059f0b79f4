package gateway

import (
	"net/url"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// maxHostsNamed keeps the header short. A caller that follows it learns the rest from its next batches.
const maxHostsNamed = 4

// nameHosts is [exchange.nameHost] for a batch.
func (x *exchange) nameHosts(results []api.Result) {
	named := make([]string, 0, maxHostsNamed)
	var header []byte
	for i := range results {
		if host := results[i].Host; host != "" && len(named) < maxHostsNamed && !slices.Contains(named, host) {
			named = append(named, host)
			header = append(strconv.AppendInt(append(header, '&'), int64(i), 10), "="+url.QueryEscape(host)...)
		}
	}
	if header != nil {
		x.w.Header()[api.HeaderHosts] = []string{string(header[1:])}
	}
}

// announce tells the caller of all the shards that this node hosts, or of those that it has just taken over.
func (g *Gateway) announce(x *exchange, all bool) {
	if g.Hosting == nil {
		return
	}
	if hosting := g.Hosting(all); hosting != "" {
		x.w.Header()[api.HeaderHosting] = []string{hosting}
	}
}
