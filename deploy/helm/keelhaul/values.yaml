# Your program, in an image like that of deploy/Dockerfile. The tag defaults to the chart's appVersion.
image:
  repository: parcelwise
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

# The number of nodes, best a multiple of three. Before you lower it, drain and remove the last pods.
replicas: 3

# What the pods are kept apart by.
#   zones:    evenly over three zones or more, one to a machine. Needs Kubernetes 1.35.
#   machines: one to a machine, for a cluster with fewer zones.
#   none:     for a trial on one machine.
spread: zones

# The Secret with cluster.key and tokens.json. It defaults to RELEASE-keys.
keysSecret: ""
# Names by which clients reach the API, beside those of the Service. The keys must be for them too.
apiHosts: []
clusterDomain: cluster.local

# A Job founds the cluster at the install. Turn it off to restore a backup instead, or if the keys' Secret has an api.crt.
init:
  enabled: true
  # The Secret with ca.crt and admin.token, which only that Job reads. It defaults to RELEASE-admin.
  adminSecret: ""
  # More flags for "keelhaul init", such as --retention=30d or --replicas=5.
  args: []

service:
  type: ClusterIP
  annotations: {}

# Lets only the nodes reach each other's ports. The API's port stays open to all.
networkPolicy: true

# Kubernetes cannot change these after the install. An empty class is the cluster's default.
storage:
  size: 100Gi
  class: ""

# The node's --memory follows the limit, up to 4 GiB; give a larger one in args. A limit on CPU would pause the node.
resources:
  requests: {cpu: "2", memory: 4Gi}
  limits: {memory: 4Gi}

# More flags for "serve", and more variables, as in a container.
args: []
env: []

# As in a pod.
podAnnotations: {}
podLabels: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
serviceAccountName: ""
