# Generated from helm/keelhaul by: go test ./test/deploy -run Manifest -update
---
# Source: keelhaul/templates/networkpolicy.yaml
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: "parcelwise"
  labels:
    app: "parcelwise"
    app.kubernetes.io/name: keelhaul
    app.kubernetes.io/instance: "parcelwise"
spec:
  podSelector:
    matchLabels:
      app: "parcelwise"
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7700}]
    - from:
        - podSelector:
            matchLabels:
              app: "parcelwise"
---
# Source: keelhaul/templates/disruptionbudget.yaml
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: "parcelwise"
  labels:
    app: "parcelwise"
    app.kubernetes.io/name: keelhaul
    app.kubernetes.io/instance: "parcelwise"
spec:
  maxUnavailable: 1 # any two nodes may be most of some shard
  selector:
    matchLabels:
      app: "parcelwise"
---
# Source: keelhaul/templates/services.yaml
apiVersion: v1
kind: Service
metadata:
  name: parcelwise-peers
  labels:
    app: "parcelwise"
    app.kubernetes.io/name: keelhaul
    app.kubernetes.io/instance: "parcelwise"
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes must meet before any can be ready
  selector:
    app: "parcelwise"
  ports:
    - {name: gossip, port: 7400}
---
# Source: keelhaul/templates/services.yaml
apiVersion: v1
kind: Service
metadata:
  name: "parcelwise"
  labels:
    app: "parcelwise"
    app.kubernetes.io/name: keelhaul
    app.kubernetes.io/instance: "parcelwise"
spec:
  type: ClusterIP
  selector:
    app: "parcelwise"
  ports:
    - {name: https, port: 7700, appProtocol: https}
---
# Source: keelhaul/templates/statefulset.yaml
# One for all zones: a StatefulSet for each would update a pod in every zone at once.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "parcelwise"
  labels:
    app: "parcelwise"
    app.kubernetes.io/name: keelhaul
    app.kubernetes.io/instance: "parcelwise"
spec:
  serviceName: parcelwise-peers
  replicas: 3
  podManagementPolicy: Parallel # a restarted node needs its peers to become ready
  minReadySeconds: 15 # for it to take its shards back before the next one stops
  # A mistaken scale-in or uninstall must lose no data.
  persistentVolumeClaimRetentionPolicy: {whenScaled: Retain, whenDeleted: Retain}
  selector:
    matchLabels:
      app: "parcelwise"
  template:
    metadata:
      labels:
        app: parcelwise
        app.kubernetes.io/instance: parcelwise
        app.kubernetes.io/name: keelhaul
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # a Service named keelhaul would set KEELHAUL_ variables
      terminationGracePeriodSeconds: 40 # the preStop, the delay, and a hand-over of 25 s at worst
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: "parcelwise"
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3 # a volume ties its pod to the first zone that it gets, so wait for the right one
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app: "parcelwise"
      containers:
        - name: node
          image: "parcelwise:0.1.0"
          imagePullPolicy: IfNotPresent
          args:
            - serve
            - --data=/data
            - --keys=/keys
            - --listen=[$(POD_IP)]:7400
            - --http=0.0.0.0:7700
            - --join=parcelwise-peers:7400
            - --api-hosts=parcelwise,parcelwise.$(NAMESPACE),parcelwise.$(NAMESPACE).svc,parcelwise.$(NAMESPACE).svc.cluster.local
            - --zone=$(KEELHAUL_ZONE) # unlike the variable, the flag may not be empty
            - --stop-delay=1s # ends the connections that outlast the Service's change
            - --log-json
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: KEELHAUL_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: KEELHAUL_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: KEELHAUL_ZONE # Kubernetes copies this label from the machine as it binds the pod
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: gossip, containerPort: 7400}
            - {name: gossip-udp, containerPort: 7400, protocol: UDP}
            - {name: replication, containerPort: 7401}
            - {name: https, containerPort: 7700}
          lifecycle: # a Service goes on sending to a pod for a moment after its end has begun
            preStop: {sleep: {seconds: 5}}
          livenessProbe:
            httpGet: {scheme: HTTPS, path: /healthz, port: https}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe: # an update and the disruption budget go by this, so it waits for the pod's replicas too
            httpGet: {scheme: HTTPS, path: "/readyz?caught_up=true", port: https}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            limits:
              memory: 4Gi
            requests:
              cpu: "2"
              memory: 4Gi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: keys, mountPath: /keys, readOnly: true} # no subPath, which would miss rotations
      volumes:
        - name: keys
          secret: {secretName: "parcelwise-keys", defaultMode: 288} # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: "100Gi"}
