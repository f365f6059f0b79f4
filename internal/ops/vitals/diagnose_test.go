package vitals_test

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/vitals"
)

func healthy() *api.Vitals {
	v := &api.Vitals{
		Cluster: api.Cluster{Standing: api.Standing{Node: "n1", InMajority: true}, Initialized: true, Shards: api.ShardCounts{Total: 1}},
		Reports: map[string]*api.Report{},
		Shards:  []api.ShardVitals{{Route: api.Route{Placement: api.Placement{Host: "n3", Replicas: []string{"n3", "n1", "n2"}}}}},
	}
	for _, name := range v.Shards[0].Replicas {
		v.Cluster.Nodes = append(v.Cluster.Nodes, api.Node{Name: name, Machine: name, Zone: name, State: api.NodeAlive})
		v.Reports[name] = &api.Report{Keys: "k", Version: "v1", DiskFree: 50, DiskSize: 100}
	}
	return v
}

func TestEachAilmentHasItsFindingAndNoOther(t *testing.T) {
	type n3 = *api.Report
	for want, ail := range map[string]func(*api.Vitals, n3){
		"":            func(*api.Vitals, n3) {},
		"not_founded": func(v *api.Vitals, _ n3) { v.Cluster.Initialized = false },
		"lost":        func(v *api.Vitals, _ n3) { v.Cluster.DirectoryLost = true },
		"minority": func(v *api.Vitals, r n3) {
			v.Cluster.InMajority, v.Cluster.Shards.Unavailable, r.Waiting = false, 1, "minority"
		},
		"unavailable": func(v *api.Vitals, _ n3) { v.Cluster.Shards.Unavailable, v.Shards[0].Host = 1, "" },
		"hostless":    func(v *api.Vitals, _ n3) { v.Shards[0].Host = "" },
		"cut_link":    func(v *api.Vitals, _ n3) { v.Reports["n3"].Undialled = []string{"n1"} },
		"silent":      func(v *api.Vitals, _ n3) { v.Shards[0].Host = ""; delete(v.Reports, "n3") },
		"under_replicated dead": func(v *api.Vitals, _ n3) {
			v.Cluster.Shards.UnderReplicated, v.Cluster.Nodes[0].State = 1, api.NodeDead
		},
		"joining":           func(v *api.Vitals, _ n3) { v.Cluster.Nodes[0].State = api.NodeJoining },
		"draining":          func(v *api.Vitals, _ n3) { v.Cluster.Nodes[0].State = api.NodeDraining },
		"machines":          func(v *api.Vitals, _ n3) { v.Cluster.Nodes[0].Machine = "n1" },
		"lopsided":          func(v *api.Vitals, _ n3) { v.Cluster.IndispensableZone = "z1" },
		"keys insecure":     func(v *api.Vitals, _ n3) { v.Reports["n1"].Keys = "" },
		"diverged versions": func(_ *api.Vitals, r n3) { r.Version, r.Divergences = "v2", 1 },
		"stalled":           func(_ *api.Vitals, r n3) { r.Stalled = []ident.Shard{ident.Directory, 1} },
		"not_ready":         func(_ *api.Vitals, r n3) { r.Waiting = "its disk is 100% stalled" },
		"disk_low":          func(_ *api.Vitals, r n3) { r.DiskFree = 9 },
		"disk_reserve":      func(_ *api.Vitals, r n3) { r.DiskFree, r.DiskNeeded = 19, 25 },
		"disk_slow":         func(_ *api.Vitals, r n3) { r.Load.SyncDuration.P50Ms = 150 },
		"clock":             func(_ *api.Vitals, r n3) { r.ClockMs = -1500 },
		"parked mail_stuck": func(_ *api.Vitals, r n3) { r.Parked, r.StuckRoutes = 1, 1 },
		"mail_backlog":      func(_ *api.Vitals, r n3) { r.MailBacklogs = []api.MailBacklog{{ForMs: 15_000}, {Type: "brief"}} },
		"timers_late":       func(_ *api.Vitals, r n3) { r.TimersLateS = 15 },
		"overloaded":        func(_ *api.Vitals, r n3) { r.Overload = &api.Overload{ShortOf: []string{"memory"}} },
		"shedding":          func(v *api.Vitals, _ n3) { v.Load.Sends, v.Load.Shed = 130, 100 },
		"handlers":          func(_ *api.Vitals, r n3) { r.Load.Failures = 1 },
		"calls":             func(_ *api.Vitals, r n3) { r.FailingCalls = &api.FailingCalls{Count: 1} },
		"no_zones": func(v *api.Vitals, _ n3) {
			for i := range v.Cluster.Nodes {
				v.Cluster.Nodes[i].Zone = ""
			}
		},
		"certificate_expires": func(_ *api.Vitals, r n3) { r.Expiries = api.Expiries{CertificateMs: 9, CertificateSoon: true} },
		"certificate_expired": func(v *api.Vitals, r n3) {
			v.TimeMs, r.Expiries = 10, api.Expiries{CertificateMs: 9, CertificateSoon: true}
		},
		"keys_for_any_site": func(_ *api.Vitals, r n3) { r.Expiries.AnySite = true },
		"tokens_expire":     func(v *api.Vitals, _ n3) { v.Reports["n1"].Expiries.Tokens = []string{"carrier"} },
		"calls_held":        func(v *api.Vitals, _ n3) { v.Cluster.CallsHeld = "1" },

		"settings_unconfirmed": func(v *api.Vitals, _ n3) { v.Cluster.Unconfirmed = new(api.KeptSettings) },
		"calls_unsettled":      func(v *api.Vitals, _ n3) { v.Cluster.CallsUnsettled = "1" },
	} {
		v := healthy()
		ail(v, v.Reports["n3"])
		var got []string
		for _, f := range vitals.Diagnose(v) {
			got = append(got, f.Check)
			if f.Advice == "" || strings.Contains(f.Problem+f.Advice, "%!") {
				t.Errorf("ill worded: %+v", f)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("found %q, want %q", got, want)
		}
	}
}

func TestTheLargerOfTwoMachinesIsNamed(t *testing.T) {
	v := healthy()
	v.Cluster.Nodes[0].Machine = "n2"
	if found := vitals.Diagnose(v); len(found) != 1 || !strings.Contains(found[0].Problem, "stop without n2") {
		t.Errorf("found %+v", found)
	}
}

func TestBugDoctorHidesASecondPlan(t *testing.T) {
	v := healthy()
	v.Cluster.Shards.Recovering, v.Shards[0].Host = 1, ""
	if got := vitals.Diagnose(v); len(got) != 1 || !strings.Contains(got[0].Advice, "`keelhaul recover` again") {
		t.Errorf("the findings are %+v", got)
	}
}
