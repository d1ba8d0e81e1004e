apiVersion: v2
name: velocity
description: Sliding-window event counts for fraud scoring
type: application
version: 0.1.0
appVersion: "0.7.0"
kubeVersion: ">=1.28.0-0"
