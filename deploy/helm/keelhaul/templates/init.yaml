{{- /*
Only an install has this Job, so a cluster that later loses its volumes waits for a restore.
It is no hook: "helm install --wait" would wait for ready pods first, and none is ready before it.
*/}}
{{- if and .Values.init.enabled .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  backoffLimit: 100 # each try waits ten minutes for the nodes
  template: # without the nodes' labels, or the Services would take it for one
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      {{- range $field := list "imagePullSecrets" "nodeSelector" "tolerations" }}
      {{- with get $.Values $field }}
      {{- dict $field . | toYaml | nindent 6 }}
      {{- end }}
      {{- end }}
      {{- include "keelhaul.podSecurity" . | nindent 6 }}
      containers:
        - name: init
          image: {{ include "keelhaul.image" . }}
          imagePullPolicy: {{ .Values.image.pullPolicy }}
          command: [/usr/local/bin/keelhaul]
          args:
            - init
            - --if-new
            - --nodes={{ .Values.replicas }}
            - --url=https://{{ .Release.Name }}-0.{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc:7700
            - --ca=/admin/ca.crt
            - --token-file=/admin/admin.token
            {{- range .Values.init.args }}
            - {{ quote . }}
            {{- end }}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 128Mi}
          {{- include "keelhaul.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - {name: admin, mountPath: /admin, readOnly: true}
      volumes:
        - name: admin
          secret: {secretName: {{ include "keelhaul.adminSecret" . | quote }}, defaultMode: 288} # 0440
{{- end }}
