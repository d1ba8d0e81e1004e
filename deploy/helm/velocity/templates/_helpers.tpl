{{- define "velocity.selector" -}}
app.kubernetes.io/name: velocity
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "velocity.labels" -}}
{{ include "velocity.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{- define "velocity.credentials" -}}
{{ .Values.credentialsSecret | default (printf "%s-credentials" .Release.Name) }}
{{- end }}

{{/* The value of --peers. */}}
{{- define "velocity.peers" -}}
{{- $peers := list }}
{{- range $i := until (int .Values.nodes) }}
  {{- $name := printf "%s-%d" $.Release.Name $i }}
  {{- $peer := printf "%s=%s.%s-nodes.%s.svc:7400" $name $name $.Release.Name $.Release.Namespace }}
  {{- with $.Values.zones }}
    {{- $peer = printf "%s@%s" $peer (index . (mod $i (len .))).name }}
  {{- end }}
  {{- $peers = append $peers $peer }}
{{- end }}
{{- join "," $peers }}
{{- end }}
