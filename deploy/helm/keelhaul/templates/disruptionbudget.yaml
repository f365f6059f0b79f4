apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "keelhaul.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1 # any two nodes may be most of some shard
  selector:
    matchLabels: {{- include "keelhaul.selector" . | nindent 6 }}
