package checker

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// line is one line of a history file. Exactly one field is set, so that
// `grep '"shipment/x"'` gives an actor's whole story.
type line struct {
	Setting      *Setting      `json:"setting,omitempty"`
	Fault        *Fault        `json:"fault,omitempty"`
	Send         *Send         `json:"send,omitempty"`
	Read         *Read         `json:"read,omitempty"`
	Final        *Final        `json:"final,omitempty"`
	Debit        *Debit        `json:"debit,omitempty"`
	Hold         *Hold         `json:"hold,omitempty"`
	Watch        *Watch        `json:"watch,omitempty"`
	Reading      *Reading      `json:"reading,omitempty"`
	Search       *Search       `json:"search,omitempty"`
	Intervention *Intervention `json:"intervention,omitempty"`
	Glimpse      *Glimpse      `json:"glimpse,omitempty"`
	Trial        *Trial        `json:"trial,omitempty"`
	Audit        *Audit        `json:"audit,omitempty"`
	Condemnation *Condemnation `json:"condemnation,omitempty"`
}

// Save writes the history as JSON lines.
func (h *History) Save(w io.Writer) error {
	out := bufio.NewWriterSize(w, 1<<20)
	encoder := json.NewEncoder(out)
	err := encoder.Encode(line{Setting: &h.Setting})
	for i := 0; err == nil && i < len(h.Faults); i++ {
		err = encoder.Encode(line{Fault: &h.Faults[i]})
	}
	for i := 0; err == nil && i < len(h.Sends); i++ {
		err = encoder.Encode(line{Send: &h.Sends[i]})
	}
	for i := 0; err == nil && i < len(h.Reads); i++ {
		err = encoder.Encode(line{Read: &h.Reads[i]})
	}
	for i := 0; err == nil && i < len(h.Finals); i++ {
		err = encoder.Encode(line{Final: &h.Finals[i]})
	}
	for i := 0; err == nil && i < len(h.Debits); i++ {
		err = encoder.Encode(line{Debit: &h.Debits[i]})
	}
	for i := 0; err == nil && i < len(h.Holds); i++ {
		err = encoder.Encode(line{Hold: &h.Holds[i]})
	}
	for i := 0; err == nil && i < len(h.Watches); i++ {
		err = encoder.Encode(line{Watch: &h.Watches[i]})
	}
	for i := 0; err == nil && i < len(h.Readings); i++ {
		err = encoder.Encode(line{Reading: &h.Readings[i]})
	}
	for i := 0; err == nil && i < len(h.Searches); i++ {
		err = encoder.Encode(line{Search: &h.Searches[i]})
	}
	for i := 0; err == nil && i < len(h.Interventions); i++ {
		err = encoder.Encode(line{Intervention: &h.Interventions[i]})
	}
	for i := 0; err == nil && i < len(h.Glimpses); i++ {
		err = encoder.Encode(line{Glimpse: &h.Glimpses[i]})
	}
	for i := 0; err == nil && i < len(h.Trials); i++ {
		err = encoder.Encode(line{Trial: &h.Trials[i]})
	}
	for i := 0; err == nil && i < len(h.Audits); i++ {
		err = encoder.Encode(line{Audit: &h.Audits[i]})
	}
	for i := 0; err == nil && i < len(h.Condemnations); i++ {
		err = encoder.Encode(line{Condemnation: &h.Condemnations[i]})
	}
	if err != nil {
		return err
	}
	return out.Flush()
}

// Load reads a history that [History.Save] wrote.
func Load(r io.Reader) (*History, error) {
	h := new(History)
	decoder := json.NewDecoder(r)
	for n := 1; ; n++ {
		var l line
		switch err := decoder.Decode(&l); {
		case errors.Is(err, io.EOF):
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("line %d of the history: %w", n, err)
		case l.Setting != nil:
			h.Setting = *l.Setting
		case l.Fault != nil:
			h.Faults = append(h.Faults, *l.Fault)
		case l.Send != nil:
			h.Sends = append(h.Sends, *l.Send)
		case l.Read != nil:
			h.Reads = append(h.Reads, *l.Read)
		case l.Final != nil:
			h.Finals = append(h.Finals, *l.Final)
		case l.Debit != nil:
			h.Debits = append(h.Debits, *l.Debit)
		case l.Hold != nil:
			h.Holds = append(h.Holds, *l.Hold)
		case l.Watch != nil:
			h.Watches = append(h.Watches, *l.Watch)
		case l.Reading != nil:
			h.Readings = append(h.Readings, *l.Reading)
		case l.Search != nil:
			h.Searches = append(h.Searches, *l.Search)
		case l.Intervention != nil:
			h.Interventions = append(h.Interventions, *l.Intervention)
		case l.Glimpse != nil:
			h.Glimpses = append(h.Glimpses, *l.Glimpse)
		case l.Trial != nil:
			h.Trials = append(h.Trials, *l.Trial)
		case l.Audit != nil:
			h.Audits = append(h.Audits, *l.Audit)
		case l.Condemnation != nil:
			h.Condemnations = append(h.Condemnations, *l.Condemnation)
		default:
			return nil, fmt.Errorf("line %d of the history holds no record", n)
		}
	}
}
