// Depot is a user's program whose handler needs what a bare image might lack.
package main

import (
	"crypto/x509"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Depot struct{}

type Look struct{ Zone string }

type Findings struct {
	Noon        string
	Authorities int
}

func (m Look) Answer(*actor.Turn[Depot]) (Findings, error) {
	zone, err := time.LoadLocation(m.Zone)
	if err != nil {
		return Findings{}, err
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return Findings{}, err
	}
	return Findings{time.Date(2026, 7, 1, 12, 0, 0, 0, zone).Format("15:04Z07:00"), len(roots.Subjects())}, nil
}

func main() { keelhaul.Main(actor.Define("depot", actor.OnQuestion[Look]("look"))) }
