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

{{- define "keelhaul.adminSecret" -}}
{{ .Values.init.adminSecret | default (print .Release.Name "-admin") }}
{{- end }}

{{- define "keelhaul.image" -}}
{{ print .Values.image.repository ":" (.Values.image.tag | default .Chart.AppVersion) | quote }}
{{- end }}

{{- define "keelhaul.podSecurity" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "keelhaul.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
