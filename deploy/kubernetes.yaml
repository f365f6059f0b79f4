# Three nodes on Kubernetes. Checked against the API's schema, and by running its
# command line and probes; never applied to a cluster. See README.md.
apiVersion: v1
kind: Service
metadata:
  name: parcelwise-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes must meet before any can be ready
  selector: {app: parcelwise}
  ports:
    - {name: gossip, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: parcelwise
spec:
  selector: {app: parcelwise}
  ports:
    - {name: https, port: 7700}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: parcelwise
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: parcelwise}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: parcelwise
spec:
  serviceName: parcelwise-peers
  replicas: 3
  podManagementPolicy: Parallel # a restarted node needs its peers to become ready
  minReadySeconds: 15 # for it to take its shards back before the next one stops
  selector:
    matchLabels: {app: parcelwise}
  template:
    metadata:
      labels: {app: parcelwise}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: parcelwise}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: parcelwise}
      containers:
        - name: node
          image: parcelwise:latest # yours, from deploy/Dockerfile
          imagePullPolicy: IfNotPresent
          args:
            - serve
            - --keys=/keys
            - --listen=[$(POD_IP)]:7400
            - --join=parcelwise-peers:7400
            - --api-hosts=parcelwise,parcelwise.$(NAMESPACE),parcelwise.$(NAMESPACE).svc,parcelwise.$(NAMESPACE).svc.cluster.local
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
            - name: KEELHAUL_ZONE # empty unless the cluster copies this label from machines to pods
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: gossip, containerPort: 7400}
            - {name: gossip-udp, containerPort: 7400, protocol: UDP}
            - {name: replication, containerPort: 7401}
            - {name: https, containerPort: 7700}
          livenessProbe:
            httpGet: {scheme: HTTPS, path: /healthz, port: https}
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle: # the Service hears of a stop after the pod does
            preStop: {sleep: {seconds: 5}}
          readinessProbe: # an update and the disruption budget go by this, so it waits for the pod's replicas too
            httpGet: {scheme: HTTPS, path: "/readyz?caught_up=true", port: https}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: # --memory follows the limit. A limit on CPU would pause the node.
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: keys, mountPath: /keys, readOnly: true} # no subPath, which would miss rotations
      volumes:
        - name: keys
          secret: {secretName: parcelwise-keys, defaultMode: 288} # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
