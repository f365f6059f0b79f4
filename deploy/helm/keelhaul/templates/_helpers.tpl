{{- define "keelhaul.selector" -}}
app: {{ .Release.Name | quote }}
{{- end }}

{{- /* None has a version, which would restart the pods for a new chart alone. */}}
{{- define "keelhaul.labels" -}}
{{ include "keelhaul.selector" . }}
app.kubernetes.io/name: {{ .Chart.Name }}
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "keelhaul.keysSecret" -}}
{{ .Values.keysSecret | default (print .Release.Name "-keys") }}
{{- end }}
