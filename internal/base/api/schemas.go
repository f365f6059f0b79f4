package api

// MaxSchemasBytes bounds a cluster's record of schemas, of which every node has a copy.
const MaxSchemasBytes = 4 << 20
