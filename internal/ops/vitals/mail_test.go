package vitals_test

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/vitals"
)

func TestDiagnosisSaysWhyRecoveredMailWaits(t *testing.T) {
	v := &api.Vitals{Reports: map[string]*api.Report{
		"n1": {MailHolds: []api.MailHold{{Shard: 1, Reason: api.HeldForScan, Slice: 900}, {Shard: 2, Reason: api.HeldForRelease}}},
		"n2": {MailHolds: []api.MailHold{{Shard: 3, Reason: api.HeldForScan, Slice: 512, Error: "shard 4 has no host"}}},
	}}
	v.Cluster.Initialized, v.Cluster.Nodes = true, []api.Node{{Name: "n1"}, {Name: "n2"}}
	said := map[string]string{}
	for _, f := range vitals.Diagnose(v) {
		said[f.Check] = f.Problem + f.Advice
	}
	for check, words := range map[string][]string{"mail_scan": {"2 shards", "slice 512", "shard 4 has no host"}, "mail_held": {"1 shard ", "mail release"}} {
		for _, word := range words {
			if !strings.Contains(said[check], word) {
				t.Errorf("%s lacks %q: %q", check, word, said[check])
			}
		}
	}
}

func TestDiagnosisSaysThatMailAwaitsARelease(t *testing.T) {
	v := &api.Vitals{Reports: map[string]*api.Report{"n1": {MailHolds: []api.MailHold{{Shard: 1, Reason: api.HeldForTraced}}}}}
	v.Cluster.Nodes = []api.Node{{Name: "n1"}}
	if found := vitals.MailHolds(v); len(found) != 1 || found[0].Check != "mail_held" || !strings.Contains(found[0].Advice, "mail release") {
		t.Errorf("the findings are %+v", found)
	}
}
