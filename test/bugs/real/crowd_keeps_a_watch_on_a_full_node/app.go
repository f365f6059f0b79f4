//go:build ignore

package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

func main() { keelhaul.Main(freight.Shipments, freight.Accounts) }
