package api

import (
	"fmt"
	"strings"
	"time"
)

// UnconfirmedSettingsVersion is the first cluster version whose table can say that its settings are unconfirmed.
const UnconfirmedSettingsVersion = 14

// KeptSettings are an operator's orders, as the survivors of a lost directory have them. Later ones may be missing.
type KeptSettings struct {
	RetentionMs        int64    `json:"retention_ms"`
	HeldServices       []string `json:"held_services,omitempty"`
	Archive            string   `json:"archive,omitempty"` // its place
	Standby            bool     `json:"standby,omitempty"` // whether the cluster has agreed to have one
	DisksNeverRestored bool     `json:"disks_never_restored,omitempty"`
}

// String names every setting, since one that is off may be just what was missed.
func (s KeptSettings) String() string {
	const day = 24 * time.Hour
	retention := time.Duration(s.RetentionMs) * time.Millisecond
	keeps, held, archive := retention.String(), "no service is held", "there is NO archive"
	if retention%day == 0 {
		keeps = fmt.Sprintf("%dd", retention/day)
	}
	if len(s.HeldServices) > 0 {
		held = "the held services are " + strings.Join(s.HeldServices, ", ")
	}
	if s.Standby {
		archive = fmt.Sprintf("the archive is in %q, and may have a standby", s.Archive)
	} else if s.Archive != "" {
		archive = fmt.Sprintf("the archive is in %q, and has no standby", s.Archive)
	}
	return fmt.Sprintf("the retention is %s; %s; %s; disks-never-restored is %v",
		keeps, held, archive, s.DisksNeverRestored)
}
