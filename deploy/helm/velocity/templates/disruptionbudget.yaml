apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "velocity.labels" . | nindent 4 }}
spec:
  # That is all but one of the nodes and the sentinel.
  minAvailable: {{ .Values.nodes }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      app.kubernetes.io/instance: {{ .Release.Name }}
    matchExpressions:
      - { key: app.kubernetes.io/name, operator: In, values: [velocity, velocity-sentinel] }
