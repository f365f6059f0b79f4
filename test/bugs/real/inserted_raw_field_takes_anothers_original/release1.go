//go:build ignore

package main

import "encoding/json"

type Shipment struct {
	Ref     string
	Invoice json.RawMessage
	Notes   []string
}

func (s *Shipment) fields() []any { return []any{&s.Ref, &s.Invoice, &s.Notes} }
