package workload

import (
	"strconv"

	"ringlog/internal/model"
)

// The labels that searches select and group by, besides model.ServiceNameLabel.
const (
	// ClusterLabel has a different value for each generator.
	ClusterLabel = "cluster"
	// PodLabel has a different value for each stream of a tenant and generator.
	PodLabel = "pod"
	// AllStreamsMatcher selects every stream.
	AllStreamsMatcher = `env="prod"`
)

const (
	podAlphabet     = "bcdfghjklmnpqrstvwxz0123456789ae"
	podSuffixLength = 5
	hostCount       = 400
)

// GetServiceName returns the value of service_name for the service with index service.
func GetServiceName(service uint32) string { return serviceNames[service] }

// GetClusterName returns the value of ClusterLabel in the streams of this generator.
func (w *Workload) GetClusterName() string { return string(appendClusterName(nil, w.GeneratorIndex)) }

func appendClusterName(dst []byte, generatorIndex int) []byte {
	return strconv.AppendInt(append(dst, "k8s-"...), int64(generatorIndex), 10)
}

// GetPodName returns the value of PodLabel in the stream of line.
func (w *Workload) GetPodName(line Line) string { return string(w.appendPodName(nil, line)) }

func (w *Workload) appendPodName(dst []byte, line Line) []byte {
	serviceSeed := w.getServiceSeed(line)
	dst = append(append(dst, GetServiceName(line.Service)...), '-')
	dst = append(appendHex(dst, serviceSeed, 10), '-')
	// Multiplication by an odd number is a bijection on the low bits, so the suffix is unique to the stream.
	suffix := uint64(line.Stream)*goldenGamma + serviceSeed
	for range podSuffixLength {
		dst = append(dst, podAlphabet[suffix%32])
		suffix /= 32
	}
	return dst
}

func (w *Workload) getServiceSeed(line Line) uint64 {
	return mixBits(w.idMask + uint64(line.Tenant)*MaxServiceCount + uint64(line.Service))
}

// AppendLabels appends the labels of the stream of line, as model.Labels.String formats them.
func (w *Workload) AppendLabels(dst []byte, line Line) []byte {
	if line.format == formatOTLP {
		return append(dst, normalizeNames(w.getResourceAttributes(line)[:otlpLabelCount]).String()...)
	}
	serviceSeed := w.getServiceSeed(line)
	source := random(serviceSeed + uint64(line.Stream))
	host := source.drawUniform(hostCount)
	dst = appendClusterName(append(dst, `{`+ClusterLabel+`="`...), line.getGeneratorIndex())
	container := source.drawText(containerNames)
	if w.Content == ContentWide {
		container = line.GetFormatName()
	}
	dst = append(append(dst, `", container="`...), container...)
	dst = append(dst, `", `+AllStreamsMatcher+`, `+model.NamespaceLabel+`="`...)
	dst = append(dst, namespaceNames[serviceSeed%uint64(len(namespaceNames))]...)
	dst = appendNumber(append(dst, `", node="ip-10-`...), line.Tenant%256)
	dst = appendNumber(append(dst, '-'), host%16)
	dst = appendNumber(append(dst, '-'), host/16*9+4)
	dst = w.appendPodName(append(dst, `.ec2.internal", `+PodLabel+`="`...), line)
	dst = append(append(dst, `", `+model.ServiceNameLabel+`="`...), GetServiceName(line.Service)...)
	return append(append(dst, `", zone="us-east-1`...), 'a'+byte(host%3), '"', '}')
}
