package archive_test

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/membucket"
)

const settingsPath = "/v1/cluster/settings"

func (s *story) wantHistory(actor string, kept bool) {
	s.t.Helper()
	page := s.want(http.StatusOK, "", http.MethodGet, "/v1/actors/"+actor+"/history", "", "")
	if strings.Contains(page, `"settle"`) != kept {
		s.t.Errorf("the history of %s is %s", actor, page)
	}
}

// recoverWithout has the first node miss some orders, and then be all that a forced recovery has.
func (s *story) recoverWithout(orders func()) {
	s.t.Helper()
	time.Sleep(10 * time.Second)
	survivor := s.Nodes[0]
	survivor.PowerOff()
	time.Sleep(15 * time.Second)
	s.Nodes[0], s.Nodes[1] = s.Nodes[1], survivor // the first is asked
	orders()
	time.Sleep(5 * time.Second)
	s.Nodes[0], s.Nodes[1] = survivor, s.Nodes[0]
	s.leaveOneDisk()
	s.recover(api.Recover{DropArchivedTurns: true})
}

func TestARecoveryTrustsNoSettingUntilItIsConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		missed bool
		kept   api.KeptSettings
		words  string
	}{
		"the survivor missed the orders": {true, api.KeptSettings{RetentionMs: 14_000},
			"the retention is 14s; no service is held; there is NO archive"},
		"it has them": {false, api.KeptSettings{RetentionMs: 35_000, HeldServices: []string{"payments"}, Archive: "/archive"},
			"the retention is 35s; the held services are payments; the archive is in"},
	} {
		t.Run(name, func(t *testing.T) {
			tellWith(t, providePayments, `"retention_ms": 14000`, func(s *story) {
				time.Sleep(10 * time.Second)
				before := s.view().History
				survivor := s.Nodes[0]
				if c.missed {
					survivor.PowerOff()
					time.Sleep(15 * time.Second)
				}
				s.Nodes[0], s.Nodes[1] = s.Nodes[1], survivor // the first is asked
				s.start()
				s.want(http.StatusOK, "", http.MethodPost, "/v1/calls/hold", "", `{"service": "payments"}`)
				s.want(http.StatusOK, "", http.MethodPost, settingsPath, "", `{"retention_ms": 35000}`)
				time.Sleep(5 * time.Second)
				s.Nodes[0], s.Nodes[1] = survivor, s.Nodes[0]
				s.leaveOneDisk()

				if plan := s.plan(api.Recover{}); !plan.Unconfirmed || !reflect.DeepEqual(plan.Settings, &c.kept) {
					s.t.Errorf("the plan is %+v, with the settings %v", plan, plan.Settings)
				}
				s.recover(api.Recover{DropArchivedTurns: true})
				survivor.ReleaseCalls()
				s.send("account/a", "settle", "{}")
				time.Sleep(2 * time.Minute)
				s.wantHistory("account/a", true)
				s.wantFinding("settings_unconfirmed", c.words)

				// Neither another order nor the word for an earlier history confirms them.
				s.want(http.StatusOK, "", http.MethodPost, settingsPath, "", `{"retention_ms": 70000}`)
				s.want(http.StatusConflict, "another recovery", http.MethodPost, settingsPath, "", fmt.Sprintf(`{"confirm": %q}`, before))
				time.Sleep(2 * time.Minute)
				s.wantHistory("account/a", true)

				s.want(http.StatusOK, "", http.MethodPost, settingsPath, "", fmt.Sprintf(`{"confirm": %q}`, s.view().History))
				if view := s.view(); view.Unconfirmed != nil || view.RetentionMs != 70_000 {
					s.t.Errorf("the cluster is %+v", view)
				}
				time.Sleep(time.Minute)
				s.wantHistory("account/a", true)
				time.Sleep(time.Minute)
				s.wantHistory("account/a", false)
			})
		})
	}
}

// The survivor has missed a longer retention. Its cluster lets nothing expire until its settings are confirmed.
func TestABackupKeepsSettingsUnconfirmed(t *testing.T) {
	tellWith(t, providePayments, `"retention_ms": 14000`, func(s *story) {
		s.recoverWithout(func() {
			s.want(http.StatusOK, "", http.MethodPost, settingsPath, "", `{"retention_ms": 3500000}`)
		})
		s.Nodes = s.Nodes[:1]
		s.send("account/a", "settle", "{}")
		time.Sleep(2 * time.Minute)
		if s.wantHistory("account/a", true); s.t.Failed() || s.view().Unconfirmed == nil {
			s.t.FailNow()
		}
		s.want(http.StatusConflict, "too old", http.MethodPost, "/v1/backup/mark?origin=13", "", `{"slice": 0, "epoch": 0}`)
		s.ReplaceByBackup(new(membucket.Bucket))
		time.Sleep(2 * time.Minute)
		if s.view().Unconfirmed == nil {
			s.t.Error("the restored cluster takes its settings for confirmed")
		}
		s.wantHistory("account/a", true)
	})
}

func TestAStandbyKeepsItsPrimarysSettingsUnconfirmed(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		s.recoverWithout(func() {})
		w.wantAt(s.cut())
		s.killPrimary()
		if w.promote(isDown); w.view().Unconfirmed == nil {
			s.t.Error("the successor takes its settings for confirmed")
		}
	})
}

// The survivor of a recovery has never heard of the standby, and the archive is out of its reach.
func TestARecoveredPrimaryNeedsALeaseUntilItHasWritten(t *testing.T) {
	for _, end := range []string{"a promotion", "the archive is back", "the operator's word"} {
		t.Run(end, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				s.cut()
				var w *story
				s.recoverWithout(func() {
					if end == "a promotion" {
						w = s.foundStandby(1, 0, nil)
						time.Sleep(10 * time.Second)
					}
					s.bucket.Set(membucket.Weather{Silent: true})
				})
				time.Sleep(20 * time.Second)
				s.wantClosed("until its cluster has written to the archive")
				s.wantFinding("archive_lease", "may have a standby")
				switch end {
				case "a promotion":
					w.promote(isDown)
					s.bucket.Set(membucket.Weather{})
					time.Sleep(time.Minute)
					s.wantClosed("promoted in place of this one")
				case "the archive is back":
					s.bucket.Set(membucket.Weather{})
					s.cut()
					time.Sleep(5 * time.Second)
					s.bucket.Set(membucket.Weather{Silent: true})
					time.Sleep(archive.LeaseOutlasted)
					s.charge(time.Second)
				default:
					s.want(http.StatusConflict, "--no-standby", http.MethodPost, "/v1/archive/stop", "", "{}")
					s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", noStandby)
					s.wantReady()
					s.charge(time.Second)
				}
			})
		})
	}
}

// The survivor of a recovery has missed `archive stop`, and so would miss any standby in another place.
func TestARecoveredPrimaryGetsNoLeaseWhereItHadLeft(t *testing.T) {
	for _, before := range []string{"nothing", "a new schedule", "a standby"} {
		t.Run("after "+before, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				s.cut()
				if before == "a standby" {
					s.standby(1, 0, nil).Nodes[0].PowerOff()
				}
				s.recoverWithout(func() {
					if before == "a new schedule" {
						s.start(`"cut_every_ms": 2000`)
					}
					s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", noStandby)
				})
				time.Sleep(archive.LeaseOutlasted)
				s.wantClosed("")
				s.wantFinding("archive_lease", "may have a standby elsewhere")

				s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", noStandby)
				s.wantReady()
				s.charge(time.Second)
			})
		})
	}
}

// The note is of an earlier start in the same place.
func TestAStopThatTheSurvivorKnowsOfStopsNoRecovery(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.cut()
		s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", "{}")
		time.Sleep(time.Second)
		s.start()
		s.cut()
		s.recoverWithout(func() {})
		s.cut()
		s.wantReady()
	})
}
