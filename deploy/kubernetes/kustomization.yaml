apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: ringlog
resources:
  - statefulset.yaml
  - services.yaml
  - disruption-budget.yaml
images:
  - name: ringlog
    newName: registry.example.com/ringlog
    newTag: latest
# The generated name contains a hash of the content, so a change restarts the nodes one at a time.
configMapGenerator:
  - name: ringlog
    literals:
      - bucket=s3://my-logs?endpoint=https://s3.eu-west-1.amazonaws.com&region=eu-west-1
    files:
      - limits.yaml
