//go:build ignore

package main

import "encoding/json"

type Shipment struct {
	Ref     string
	Refund  json.RawMessage
	Invoice json.RawMessage
	Notes   []string
}

func (s *Shipment) fields() []any { return []any{&s.Ref, &s.Refund, &s.Invoice, &s.Notes} }
