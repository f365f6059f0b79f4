# /etc/parcelwise/node.yaml. Any flag of "parcelwise serve" may go here.
name: n1
zone: a
listen: 10.0.0.1:7400
http: 0.0.0.0:7700
join: [10.0.0.1:7400, 10.0.0.2:7400, 10.0.0.3:7400]
stop-delay: 5s # above the time in which a load balancer drops a node whose /readyz fails
memory: 4GiB
log-json: true
