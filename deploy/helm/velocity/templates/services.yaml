# Gives each node a stable name, by which other nodes and the Go client reach it.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "velocity.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "velocity.selector" . | nindent 4 }}
  ports:
    - { name: velocity, port: 7400 }
---
# Sends HTTP and gRPC callers to any ready node.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "velocity.labels" . | nindent 4 }}
spec:
  selector: {{- include "velocity.selector" . | nindent 4 }}
  ports:
    - { name: velocity, port: 7400 }
