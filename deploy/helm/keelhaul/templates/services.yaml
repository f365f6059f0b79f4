apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes must meet before any can be ready
  selector: {{- include "keelhaul.selector" . | nindent 4 }}
  ports:
    - {name: gossip, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
  {{- with .Values.service.annotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "keelhaul.selector" . | nindent 4 }}
  ports:
    - {name: https, port: 7700, appProtocol: https}
