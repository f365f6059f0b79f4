{{- if .Values.networkPolicy -}}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "keelhaul.selector" . | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7700}]
    - from:
        - podSelector:
            matchLabels: {{- include "keelhaul.selector" . | nindent 14 }}
{{- end }}
