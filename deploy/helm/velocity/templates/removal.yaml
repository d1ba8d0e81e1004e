{{- /* Before pods are deleted, these Jobs take them out of the cluster. A rendering that can't see what is installed has both.
A rollback runs the hooks that were stored with its target, so every revision has that Job, which looks for a further pod when it runs. */}}
{{- $hooks := dict "rollback" "pre-rollback" }}
{{- $installed := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- if and .Values.adminTokenSecret (or (not $installed) (lt (int .Values.nodes) (int $installed.spec.replicas))) }}
{{- $_ := set $hooks "removal" "pre-upgrade" }}
{{- end }}
{{- range $name, $hook := $hooks }}
{{- with $ }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-{{ $name }}
  labels: {{- include "velocity.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: {{ $hook }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 2
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml .Values.image.pullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      securityContext: {{- include "velocity.podSecurity" . | nindent 8 }}
      containers:
        - name: remove
          image: {{ include "velocity.image" . }}
          args:
            - node
            - remove
            - {{ .Release.Name }}-{{ .Values.nodes }}
            - --onward
            - --addr={{ include "velocity.addr" (list . 0) }}
            - --ca=/etc/velocity/credentials/ca.pem
            {{- if eq $name "rollback" }}
            - --if-resolves={{ include "velocity.addr" (list . (int .Values.nodes)) }}
            {{- end }}
            {{- if .Values.adminTokenSecret }}
            - --token-file=/etc/velocity/admin/admin.token
            {{- end }}
          securityContext: {{- include "velocity.containerSecurity" . | nindent 12 }}
          volumeMounts:
            - { name: credentials, mountPath: /etc/velocity/credentials, readOnly: true }
            {{- if .Values.adminTokenSecret }}
            - { name: admin, mountPath: /etc/velocity/admin, readOnly: true }
            {{- end }}
      volumes:
        - name: credentials
          secret:
            secretName: {{ include "velocity.credentials" . }}
            items: [{ key: ca.pem, path: ca.pem }]
        {{- if .Values.adminTokenSecret }}
        {{- include "velocity.adminVolume" . | nindent 8 }}
        {{- end }}
{{- end }}
{{- end }}
