# Parcelwise's fees from Kafka, and its shipments and accounts to SQL. See docs/connect.md.
keelhaul:
  urls: [http://127.0.0.1:7700]
kafka:
  brokers: [127.0.0.1:9092]
sources:
  - name: fees
    topic: fees
    type: shipment
    message: customs_fee
    ids: own
    dead_letters: fees.dead
sinks:
  - name: warehouse
    types: [shipment, account]
    postgres:
      url: postgres://127.0.0.1/freight
