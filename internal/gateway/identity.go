package gateway

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

var errNoCluster = api.Errorf(api.CodeUnavailable, "this node has not joined a cluster yet; ask another node")

// clusterID returns the value for [api.HeaderCluster], or nil while the node is in no
// cluster. A node never changes its cluster without opening anew, with a new gateway.
func (g *Gateway) clusterID() []string {
	if id := g.id.Load(); id != nil {
		return *id
	}
	if g.Cluster == nil {
		return nil
	}
	if id := g.Cluster.Standing().ID; id != "" {
		g.id.Store(&[]string{id})
		return *g.id.Load()
	}
	return nil
}

// checkCluster turns away a request that is meant for another cluster: addresses pass from
// one machine to the next. A request that names none is for whichever is here.
func (g *Gateway) checkCluster(x *exchange) error {
	if x.grant == nil {
		return nil // a stranger may ask for nothing that differs between clusters
	}
	id := g.clusterID()
	if id != nil {
		x.w.Header()[api.HeaderCluster] = id
	}
	switch meant, err := optionalHeader(x.r.Header, api.HeaderCluster); {
	case err != nil:
		return err
	case meant == "":
		return nil
	case id == nil: // it might join any before the request is served
		return errNoCluster
	case meant != id[0]:
		return api.Errorf(api.CodeWrongCluster, "this node is in cluster %s, and the request is for %.64q; "+
			"if this cluster has replaced that one, as after a restore, make a new client", id[0], meant)
	}
	return nil
}

var errRecovered = api.Errorf(api.CodeWrongCluster, "a forced recovery may have lost messages that this client was told were saved, and its later ones must not pass them; "+
	"make a new client, and send those again first, in their order and with their ids")

// historyOf returns the one history in which a request's sends may be applied, or 0 for any.
// The host judges that again, since a send may wait here through a recovery.
func (g *Gateway) historyOf(x *exchange) (ident.History, *api.Error) {
	named, badNamed := historyIn(x, api.HeaderHistory)
	seen, badSeen := historyIn(x, api.HeaderSeenHistory)
	if g.Histories != nil {
		now, givenUp := g.Histories()
		if now != 0 {
			x.w.Header()[api.HeaderSeenHistory] = []string{strconv.FormatUint(uint64(now), 16)}
		}
		if seen != 0 && slices.Contains(givenUp, seen) {
			return 0, errRecovered
		}
	}
	return cmp.Or(named, seen), cmp.Or(badNamed, badSeen)
}

func historyIn(x *exchange, header string) (ident.History, *api.Error) {
	text, err := optionalHeader(x.r.Header, header)
	if text == "" || err != nil {
		return 0, err
	} else if history, err := strconv.ParseUint(text, 16, 64); err == nil && history != 0 {
		return ident.History(history), nil
	}
	return 0, invalid("%s must be the history that /v1/cluster gives, and %.40q is none", header, text)
}
