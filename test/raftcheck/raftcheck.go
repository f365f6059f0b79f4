// Package raftcheck checks Raft's own invariants while a simulated cluster runs, across restarts.
//
// Package checker sees only what clients see, and a broken invariant reaches a client only after
// several more faults in the right order. Here it shows at the step that breaks it. Each invariant
// is a type in a file of its own.
//
// Disks may be lost, but must not go back: an old copy breaks a replica's promises by definition.
package raftcheck

import (
	"fmt"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// The checks.
const (
	OneLeader   checker.Name = "one-leader"
	LogMatching checker.Name = "log-matching"
	Complete    checker.Name = "completeness"
	Remembered  checker.Name = "remembered"
)

// oneHistory is the promise that rests on all of them.
const oneHistory = 3

// Checker watches all the nodes of one cluster.
type Checker struct {
	mu       sync.Mutex
	terms    terms
	entries  entries
	commits  commits
	promises promises
}

// New makes a checker, which calls violated at once for each violation.
func New(violated func(error)) *Checker {
	begin := func(name checker.Name, claim, unit string) verdict {
		return verdict{checker.Verdict{Name: name, Promise: oneHistory, Claim: claim, Unit: unit}, violated}
	}
	return &Checker{
		terms:    newTerms(begin(OneLeader, "A term is won once", "elections")),
		entries:  newEntries(begin(LogMatching, "Equal term and index mean equal entries, and all replicas apply the same", "entries")),
		commits:  newCommits(begin(Complete, "A committed entry is in every later leader's log", "pairs")),
		promises: newPromises(begin(Remembered, "No term, vote or acknowledgement that a peer has heard of goes back", "restarts of a replica")),
	}
}

// Verdicts gives one verdict for each invariant, on the run so far.
func (c *Checker) Verdicts() checker.Verdicts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return checker.Verdicts{c.terms.copy(), c.entries.copy(), c.commits.copy(), c.promises.copy()}
}

// maxEvidence bounds the violations that are spelt out. One fork causes one for every later entry.
const maxEvidence = 3

// verdict is one that is being reached.
type verdict struct {
	checker.Verdict
	violated func(error)
}

func (v *verdict) violate(group replication.GroupID, format string, args ...any) {
	if v.Violations++; v.Violations <= maxEvidence {
		evidence := fmt.Sprintf("shard %d: %s", group.Shard, fmt.Sprintf(format, args...))
		v.Evidence = append(v.Evidence, evidence)
		v.violated(fmt.Errorf("%s: %s", v.Name, evidence))
	}
}

func (v *verdict) copy() checker.Verdict {
	c := v.Verdict
	c.Evidence = slices.Clone(c.Evidence)
	return c
}
