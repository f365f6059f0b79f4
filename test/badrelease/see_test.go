package badrelease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// finding is what doctor says for a check, or empty.
func (f *fleet) finding(check string) (said string) {
	f.t.Helper()
	for _, found := range get[api.Vitals](f, "/v1/cluster/vitals").Findings {
		if found.Check == check {
			said += found.Problem + " " + found.Advice
		}
	}
	return said
}

func (f *fleet) wantFinding(check, part string) {
	f.t.Helper()
	if said := f.finding(check); !strings.Contains(said, part) || part == "" && said != "" {
		f.t.Errorf("for %s, doctor says %q, and should say %q", check, said, part)
	}
}

func TestDoctorNoticesRefusalsThatJumpAfterADeploy(t *testing.T) {
	inFleet(t, func(f *fleet) {
		traffic := func() {
			f.scan(160, scan{Code: "GATE"})
			f.scan(30, scan{Code: "LOAD"})
			f.scan(10, scan{Code: "JUNK"})
		}
		traffic()
		f.deploy(fixed)
		traffic()
		f.wantFinding("refusals_jumped", "")
		f.deploy(bad)
		traffic()
		const jump = "crate/scan has refused 20.0% of its messages, 40 in all. Before, it was 5.0%."
		f.wantFinding("refusals_jumped", jump)
		f.deploy(bad) // a restart is no deploy
		f.wantFinding("refusals_jumped", jump)
		f.deploy(fixed)
		traffic()
		f.wantFinding("refusals_jumped", "")
	})
}

func TestDoctorNoticesOneRefusedCharge(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.deploy(bad)
		f.scan(5, scan{Code: "JUNK"}) // their senders are told
		f.wantFinding("mail_refused", "")
		f.scan(1, scan{Code: "GATE", Cents: 5})
		f.wantFinding("mail_refused", "wallet/charge has refused 1 message")
		f.deploy(fixed)
		f.wantFinding("mail_refused", "wallet/charge has refused 1 message")
		for _, n := range f.Nodes {
			f.Must(n.Stop())
		}
		time.Sleep(time.Hour)
		for _, n := range f.Nodes {
			n.Start()
		}
		time.Sleep(10 * time.Second)
		f.wantFinding("mail_refused", "")
	})
}

func TestVitalsCountEachHandlersTimeAndOutcomes(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.finding("") // the first look
		f.scan(4, scan{Code: "GATE", Cents: 1, Takes: 150 * time.Millisecond})
		f.scan(3, scan{Code: "JUNK"})
		f.scan(2, scan{Code: "PANIC"})
		f.post("/v1/actors/crate/c1/scan", "e1", scan{Code: "GATE", Cents: 1, Takes: 150 * time.Millisecond}) // a repeat
		v := get[api.Vitals](f, "/v1/cluster/vitals")
		if len(v.Handlers) != 2 {
			t.Fatalf("the handlers are %+v", v.Handlers)
		}
		scans, charges := v.Handlers[0], v.Handlers[1]
		n := scans.Total
		if n.Applied != 4 || n.Refused != 3 || n.Failed != 2 || n.SlowRuns != 4 || n.RunNs < 600e6 || n.RunNs > 700e6 {
			t.Errorf("the scans come to %+v", n)
		}
		if scans.Failures == 0 || scans.Turns <= scans.Refusals || charges.Total.Applied != 4 || charges.Total.SlowRuns != 0 {
			t.Errorf("the handlers are %+v", v.Handlers)
		}
		f.scan(1, scan{Code: "PANIC"})
		f.wantFinding("handlers", "crate/scan fails most")
	})
}
