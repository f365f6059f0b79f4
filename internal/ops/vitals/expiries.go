package vitals

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// expiries announces the dates that end the service for some clients, although every node stays ready.
func (d *diagnosis) expiries() {
	const advice = "Put a new api.crt and api.key in the node's keys folder. Nothing need restart."
	soon := func(ended bool) []string {
		return d.reporting(func(r *api.Report) bool {
			return r.Expiries.CertificateSoon && ended == (r.Expiries.CertificateMs < d.TimeMs)
		})
	}
	d.about("certificate_expired", api.Critical, soon(true), "Clients cannot connect, since the certificate api.crt has expired on %s.", advice)
	if nodes := soon(false); len(nodes) > 0 {
		first := d.Reports[nodes[0]].Expiries.CertificateMs
		for _, name := range nodes {
			first = min(first, d.Reports[name].Expiries.CertificateMs)
		}
		date := time.UnixMilli(first).UTC().Format(time.RFC3339)
		d.about("certificate_expires", api.Warning, nodes, "The certificate api.crt expires soon on %s, the first at "+date+".", advice)
	}
	d.about("keys_for_any_site", api.Warning, d.reporting(func(r *api.Report) bool { return r.Expiries.AnySite }),
		"An earlier release made the keys on %s, so whoever trusts ca.crt would take a node for any site.",
		"Rotate them, with --hosts at the first step, and have every client replace its ca.crt.")
	if self := d.Reports[d.Cluster.Node]; self != nil && len(self.Expiries.Tokens) > 0 {
		d.add("tokens_expire", api.Note, nil, "These tokens expire within 14 days: "+list(self.Expiries.Tokens)+".",
			"`keelhaul token list` has the dates. Give a new token to each client that is to go on.")
	}
}
