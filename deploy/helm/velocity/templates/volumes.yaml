{{- /* The StatefulSet adopts claims with these names, and each pod follows its volume into a zone. */}}
{{- if .Values.zones }}
{{- range $i := until (int .Values.nodes) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $.Release.Name }}-{{ $i }}
  labels: {{- include "velocity.labels" $ | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep
spec:
  accessModes: [ReadWriteOnce]
  storageClassName: {{ required "each zone needs a storageClass" (index $.Values.zones (mod $i (len $.Values.zones))).storageClass }}
  resources:
    requests:
      storage: {{ $.Values.storage.size }}
{{- end }}
{{- end }}
