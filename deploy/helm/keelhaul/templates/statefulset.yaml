{{- if and (eq .Values.spread "zones") (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail (printf "Kubernetes %s does not tell a pod its zone, so one zone could get most of a shard's replicas. Use 1.35 or later, or set spread=machines and do without that protection." .Capabilities.KubeVersion.Version) }}
{{- end }}
{{- $peers := print .Release.Name "-peers" -}}
# One for all zones: a StatefulSet for each would update a pod in every zone at once.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  serviceName: {{ $peers }}
  replicas: {{ .Values.replicas }}
  podManagementPolicy: Parallel # a restarted node needs its peers to become ready
  minReadySeconds: 15 # for it to take its shards back before the next one stops
  # A mistaken scale-in or uninstall must lose no data.
  persistentVolumeClaimRetentionPolicy: {whenScaled: Retain, whenDeleted: Retain}
  selector:
    matchLabels: {{- include "keelhaul.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- merge (include "keelhaul.labels" . | fromYaml) .Values.podLabels | toYaml | nindent 8 }}
      {{- with .Values.podAnnotations }}
      annotations: {{- toYaml . | nindent 8 }}
      {{- end }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # a Service named keelhaul would set KEELHAUL_ variables
      terminationGracePeriodSeconds: 40 # the preStop, the delay, and a hand-over of 25 s at worst
      {{- range $field := list "imagePullSecrets" "nodeSelector" "tolerations" "priorityClassName" "serviceAccountName" }}
      {{- with get $.Values $field }}
      {{- dict $field . | toYaml | nindent 6 }}
      {{- end }}
      {{- end }}
      {{- include "keelhaul.podSecurity" . | nindent 6 }}
      {{- if ne .Values.spread "none" }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "keelhaul.selector" . | nindent 18 }}
      {{- end }}
      {{- if eq .Values.spread "zones" }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3 # a volume ties its pod to the first zone that it gets, so wait for the right one
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "keelhaul.selector" . | nindent 14 }}
      {{- end }}
      containers:
        - name: node
          image: {{ include "keelhaul.image" . }}
          imagePullPolicy: {{ .Values.image.pullPolicy }}
          args:
            - serve
            - --data=/data
            - --keys=/keys
            - --listen=[$(POD_IP)]:7400
            - --http=0.0.0.0:7700
            - --join={{ $peers }}:7400
            {{- with .Release.Name }}
            - --api-hosts={{ . }},{{ . }}.$(NAMESPACE),{{ . }}.$(NAMESPACE).svc,{{ . }}.$(NAMESPACE).svc.{{ $.Values.clusterDomain }}
            {{- end }}
            {{- if .Values.init.enabled }}
            - --api-hosts=$(KEELHAUL_NAME).{{ $peers }}.$(NAMESPACE).svc # for the Job, since the Service has only ready pods
            {{- end }}
            {{- range .Values.apiHosts }}
            - {{ print "--api-hosts=" . | quote }}
            {{- end }}
            {{- if eq .Values.spread "zones" }}
            - --zone=$(KEELHAUL_ZONE) # unlike the variable, the flag may not be empty
            {{- end }}
            - --stop-delay=1s # ends the connections that outlast the Service's change
            - --log-json
            {{- range .Values.args }}
            - {{ quote . }}
            {{- end }}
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
            {{- with .Values.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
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
          resources: {{- toYaml .Values.resources | nindent 12 }}
          {{- include "keelhaul.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: keys, mountPath: /keys, readOnly: true} # no subPath, which would miss rotations
      volumes:
        - name: keys
          secret: {secretName: {{ include "keelhaul.keysSecret" . | quote }}, defaultMode: 288} # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.class }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size | quote }}}
