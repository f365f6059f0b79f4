# /etc/parcelwise/node.yaml. Any flag of "parcelwise serve" may go here. The unit sets stop-delay, and outranks this file.
name: n1
zone: a
listen: 10.0.0.1:7400
http: 0.0.0.0:7700
join: [10.0.0.1:7400, 10.0.0.2:7400, 10.0.0.3:7400]
memory: 4GiB
log-json: true
