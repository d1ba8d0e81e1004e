# /etc/velocity/node.yaml. The keys are flags of `velocity serve`. Only name differs between nodes.
name: n1
listen: ":7400"
data-dir: /var/lib/velocity
tls-dir: /etc/velocity/credentials
features: /etc/velocity/features.yaml
peers:
  - n1=10.0.1.10:7400@zone-a
  - n2=10.0.2.10:7400@zone-b
  - n3=10.0.3.10:7400@zone-c
log-format: json
