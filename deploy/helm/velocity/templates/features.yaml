{{- with .Values.features }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-features
  labels: {{- include "velocity.labels" $ | nindent 4 }}
data:
  features.yaml: {{ quote . }}
{{- end }}
