{{- /* Before an upgrade deletes pods, this takes them out of the cluster. A rendering that can't see what is installed always has it. */}}
{{- $installed := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- if and .Values.adminTokenSecret (or (not $installed) (lt (int .Values.nodes) (int $installed.spec.replicas))) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-removal
  labels: {{- include "velocity.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: pre-upgrade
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
            - --token-file=/etc/velocity/admin/admin.token
          securityContext: {{- include "velocity.containerSecurity" . | nindent 12 }}
          volumeMounts:
            - { name: credentials, mountPath: /etc/velocity/credentials, readOnly: true }
            - { name: admin, mountPath: /etc/velocity/admin, readOnly: true }
      volumes:
        - name: credentials
          secret:
            secretName: {{ include "velocity.credentials" . }}
            items: [{ key: ca.pem, path: ca.pem }]
        {{- include "velocity.adminVolume" . | nindent 8 }}
{{- end }}
