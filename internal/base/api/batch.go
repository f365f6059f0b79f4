package api

import (
	"encoding/json"
	"time"
)

// Batch is many sends in one request.
type Batch struct {
	Sends []Send `json:"sends"`
}

// BatchResults answers a [Batch], in its order.
type BatchResults struct {
	Results []Result `json:"results"`
}

// Result is what became of one send: Err if that is set, and otherwise Ack.
type Result struct {
	Ack Ack
	Err *Error
	// Waited is the time in the host's admission queue. It is no part of the JSON.
	Waited time.Duration
	// Host is for [HeaderHost], and no part of the JSON either.
	Host string
}

// MarshalJSON writes whichever half of the result is set, with its status.
func (r Result) MarshalJSON() ([]byte, error) {
	if r.Err != nil {
		return json.Marshal(r.Err)
	}
	return json.Marshal(struct {
		Status int `json:"status"`
		Ack
	}{200, r.Ack})
}

// UnmarshalJSON is the inverse of [Result.MarshalJSON].
func (r *Result) UnmarshalJSON(data []byte) error {
	var both struct {
		Ack
		Status    int          `json:"status"`
		Code      Code         `json:"code"`
		Detail    string       `json:"detail"`
		Settled   bool         `json:"settled"`
		ActorOnly bool         `json:"actor_only"`
		First     *FirstAnswer `json:"first"`
	}
	if err := json.Unmarshal(data, &both); err != nil {
		return err
	}
	*r = Result{Ack: both.Ack}
	if both.Status != 200 {
		*r = Result{Err: &Error{both.Status, both.Code, both.Detail, both.Position, both.Settled, both.ActorOnly, both.First}}
	}
	return nil
}
