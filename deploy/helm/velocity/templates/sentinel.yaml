# This pod is ready only while every node passes /readyz. A node's own probe also passes while it is cut off from the others.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-sentinel
  labels: {{- include "velocity.labels" . | nindent 4 }}
spec:
  replicas: 1
  strategy:
    type: Recreate # the disruption budget would count a second one in a node's place
  selector:
    matchLabels: {{- include "velocity.sentinelSelector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "velocity.sentinelSelector" . | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml .Values.image.pullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      securityContext: {{- include "velocity.podSecurity" . | nindent 8 }}
      containers:
        - name: sentinel
          image: {{ include "velocity.image" . }}
          imagePullPolicy: {{ .Values.image.pullPolicy }}
          args:
            - sentinel
            - --listen=:7401
            - --ca=/etc/velocity/credentials/ca.pem
            {{- range $i := until (int .Values.nodes) }}
            - --addr={{ include "velocity.addr" (list $ $i) }}
            {{- end }}
          readinessProbe:
            httpGet: { port: 7401, path: /readyz }
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 1
          resources:
            requests: { cpu: 10m, memory: 64Mi }
          securityContext: {{- include "velocity.containerSecurity" . | nindent 12 }}
          volumeMounts:
            - { name: credentials, mountPath: /etc/velocity/credentials, readOnly: true }
      volumes:
        - name: credentials
          secret:
            secretName: {{ include "velocity.credentials" . }}
            items: [{ key: ca.pem, path: ca.pem }]
