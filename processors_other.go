//go:build !unix

package keelhaul

import "github.com/keelhaul/keelhaul/internal/node"

// ownProcessors is nil where we have no cheap way to tell how busy they are.
func ownProcessors() node.Processors { return nil }
