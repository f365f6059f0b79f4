package api

import "github.com/keelhaul/keelhaul/internal/base/ident"

// ScansVersion is the first cluster version in which a recovered shard scans for the mail that it has forgotten.
const ScansVersion = 11

// MailHold is a recovered shard whose mail waits.
type MailHold struct {
	Shard  ident.Shard `json:"shard"`
	Reason string      `json:"reason"`
	// For a scan: the slice that it has come to, and why that slice's host has not answered.
	Slice ident.Slice `json:"slice,omitempty"`
	Error string      `json:"error,omitempty"`
}

// The reasons for a [MailHold].
const (
	HeldForScan    = "scan"    // it has yet to find out what mail it has forgotten
	HeldForRelease = "release" // it has some, so recovered shards' mail is parked
)

// Forgotten is mail that a forced recovery has made one of its ends forget.
type Forgotten struct {
	Kind    string `json:"kind"`
	From    string `json:"from,omitempty"`
	To      string `json:"to,omitempty"`
	Message string `json:"message,omitempty"`
	Count   uint64 `json:"count"` // 0 if it is not known
	// Judged is how many of the lost ones had been parked as possible repeats. Those that were skipped are no loss.
	Judged uint64 `json:"judged,omitempty"`
	// ListedBefore says that an earlier recovery's list may have had some of the lost ones, so they may have been made up for.
	ListedBefore bool `json:"listed_before,omitempty"`
}

// The kinds of [Forgotten] mail.
const (
	Traced   = "traced"   // its receiver has it, and its sender has not sent it again
	Untraced = "untraced" // likewise, but a repeat could not be told from new mail
	Lost     = "lost"     // its receiver has lost its turn, and its sender no longer has it
)

// Mail is parked for one of those kinds, or for one of these. See [Stuck].
const (
	Unreleased   = "unreleased"    // it may repeat traced mail of another client's message, until a release
	NeedsVerdict = "needs_verdict" // a recovery or a restore has found it parked, so no release applies it
)

// ForgottenList is a page of such mail.
type ForgottenList struct {
	Mail []Forgotten `json:"mail"`
	Next string      `json:"next,omitempty"`
	// History is the cluster's, as of a moment before the page was read.
	History string `json:"history"`
}

// MailRelease takes a page of untraced and lost mail off the list, and lets through what is parked for it.
type MailRelease struct {
	// History is that of the list which the operator has seen. The release fails if another recovery or restore has followed.
	History string `json:"history"`
	After   string `json:"after,omitempty"`
	// Traced does so for traced mail too. If that is sent again, it is then applied again.
	Traced bool `json:"traced,omitempty"`
}
