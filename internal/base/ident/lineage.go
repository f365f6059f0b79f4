package ident

// A lineage is a cluster and all that are restored from it. How the keys of its calls are made can never change:
// a client may send again at any time what a lost turn took, and nothing that is left says when that was.
//
// So the lineage's own number says how. Every release's command carries that number from a
// cluster to its backup and back, and would drop a field that it does not know. A cluster's id is odd,
// and is the lineage of one that was founded before there were scopes.

// ScopedLineage is the lineage of a cluster that is founded with scopes.
func (c Cluster) ScopedLineage() Cluster { return c &^ 1 }

// KeysByScope reports whether a lineage is a [Cluster.ScopedLineage].
func (c Cluster) KeysByScope() bool { return c&1 == 0 }
