package ident

import "fmt"

// History identifies one unbroken line of a cluster's turns. It is drawn at random when the cluster is
// founded or restored, and again by every forced recovery, so two recoveries never share one.
//
// It is zero only in a table from before cluster version 11, until the directory's leader has drawn the first.
type History uint64

func (h History) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// Differs reports whether two nodes are known to be of different histories. One that has none yet is at home in any.
func (h History) Differs(other History) bool { return h != 0 && other != 0 && h != other }
