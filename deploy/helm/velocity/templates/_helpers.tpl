{{- define "velocity.selector" -}}
app.kubernetes.io/name: velocity
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "velocity.sentinelSelector" -}}
app.kubernetes.io/name: velocity-sentinel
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

{{- define "velocity.image" -}}
{{ required "set image.repository" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "velocity.podSecurity" -}}
runAsNonRoot: true
runAsUser: 65532
runAsGroup: 65532
fsGroup: 65532
fsGroupChangePolicy: OnRootMismatch
seccompProfile:
  type: RuntimeDefault
{{- end }}

{{- define "velocity.containerSecurity" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities:
  drop: [ALL]
{{- end }}

{{- define "velocity.adminVolume" -}}
- name: admin
  secret:
    secretName: {{ .Values.adminTokenSecret }}
    defaultMode: 0440
    items: [{ key: admin.token, path: admin.token }]
{{- end }}

{{/* A pod's address, given the root and its number. */}}
{{- define "velocity.addr" -}}
{{- $release := (first .).Release }}
{{- printf "%s-%d.%s-nodes.%s.svc:7400" $release.Name (last .) $release.Name $release.Namespace }}
{{- end }}

{{/* The value of --peers. */}}
{{- define "velocity.peers" -}}
{{- $peers := list }}
{{- range $i := until (int .Values.nodes) }}
  {{- $name := printf "%s-%d" $.Release.Name $i }}
  {{- $peer := printf "%s=%s" $name (include "velocity.addr" (list $ $i)) }}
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
