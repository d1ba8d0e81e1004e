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

{{/* How many nodes the release was installed with. A StatefulSet of an earlier chart tells it only through --peers. */}}
{{- define "velocity.firstNodes" -}}
{{- $nodes := .Values.nodes }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
  {{- range (first .spec.template.spec.containers).args }}
    {{- if hasPrefix "--peers=" . }}
      {{- $nodes = len (splitList "," .) }}
    {{- end }}
  {{- end }}
  {{- $nodes = dig "metadata" "annotations" "velocity/first-nodes" $nodes . }}
{{- end }}
{{- $nodes }}
{{- end }}
