package archive_test

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

const settingsPath = "/v1/cluster/settings"

func (s *story) wantHistory(actor string, kept bool) {
	s.t.Helper()
	page := s.want(http.StatusOK, "", http.MethodGet, "/v1/actors/"+actor+"/history", "", "")
	if strings.Contains(page, `"settle"`) != kept {
		s.t.Errorf("the history of %s is %s", actor, page)
	}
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
