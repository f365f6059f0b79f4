"""Prints what some queries find. See test/clients/index_test.go."""

import sys

import keelhaul

client = keelhaul.Client(sys.argv[1].split(","), timeout=120)
held = client.find("shipment", "status", eq="held & sealed+ü")
print(held.count(), len({found.key for found in held}))
print(*(f"{found.key}={found.value}" for found in client.find("shipment", "status", gt="eta-1", lte="eta-3")))
