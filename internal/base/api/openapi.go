package api

// SchemaNoZeros is a keyword in /openapi.json. It marks an object of a worker's message, in which a field that a body
// leaves out has its default or is rejected. In Go's it is zero.
const SchemaNoZeros = "x-keelhaul-no-zeros"
